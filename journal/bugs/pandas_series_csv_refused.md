# pandas_series_csv_refused, highs_status_line_taken_for_column

**Found by** the tester of the file fixes. The rule that no line of a solution file is skipped had caused both.

**How they showed.** The default CSV of a pandas series was refused for its first line, `,0`. A HiGHS solution was refused for its status `Time limit reached` if a column was named `Time`.

**Cause.** The rule was also applied to the text above the first value.

**Fix.** A bare number above the table is a title, and the status line of HiGHS is skipped if it has only words.

**Tests.** The two tests of these names. **Cost.** None.
