# csv_hash_row_with_bad_value_dropped

**Found by** the tester of the file fixes. The fix of `csv_rows_starting_with_hash_dropped` was incomplete.

**How it showed.** Under `id;name;value`, the row `#2;b;1.200,00` was skipped, so `--fix` lost the fixing without a message.

**Cause.** A row that starts with `#` was a comment whenever its value cell was no plain number, even if its name cell was a column.

**Fix.** Such a row is an entry, so its value is an error with its line. Only `# ` with a space starts a comment there.

**Test.** The test of this name. **Cost.** None.
