# The CSV reader guessed, and skipped what did not fit

Covers `csv_header_detection_drops_fixings`, `csv_rows_starting_with_hash_dropped`, `csv_rows_with_other_delimiter_dropped`,
`csv_thousands_read_as_decimal` and `csv_with_remarks_refused`. The files tester found all five.

**Symptom.** `--fix` lost rows without a message: `#4711,duty_a,0` as a comment, `variable,x,0` as a header, and every row as a title if the last line had a
semicolon. A time `6.15` in another column made `1.200` read as 1.2. A remark with a line break was refused.

**Cause.** The reader removed comments before it knew the format, took the delimiter from the last line, and gave the `csv` crate single lines.
It did not know the model, so it could only record a few assumptions for a later test.

**Fix.** A solution file is now read against its model. The first line that is a header or gives a value to a column decides the format and the delimiter.
The `csv` crate gets the whole text. A row that is skipped must not name a column under any delimiter. A further header starts a new table, repeated labels are refused,
and only value cells show the decimal separator.

**What the property test found in the first attempts.**

| File | Mistake |
|---|---|
| Tabs, with a quoted name | Valid as `NAME VALUE` lines with an unknown name, so the table was never tried |
| `#N/A;a;2` in a file with commas | One cell that starts with `#`, so a comment |
| `1<TAB>#7<TAB>1,5` in a file with commas | The value 1 with a comment, and the unknown name `5` |

A stray quote is the new risk of whole-file parsing, since the `csv` crate accepts it and joins the following rows. A cell with a line break must therefore be quoted
as a whole, and none of its later lines may look like a row.

**Cost.** Tables side by side, a row with an empty cell between its name and its value, and `# 4711,duty_a,0` are refused.

**Tests.** `crates/shared/model/tests/solution_files.rs`, whose table property also held for 300,000 cases, and the regression tests of the five names.
