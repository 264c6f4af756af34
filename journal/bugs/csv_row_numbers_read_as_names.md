# The row numbers of a CSV file were read as names

**Found by** the clients tester. A regression.

**How it showed.** For a model with the columns `1` to `4`, `--fix` with R's `write.csv` of the duties 3 and 4 fixed 1 and 2.

**Cause.** An unlabelled first cell was taken for the name whenever it named a column.

**Fix.** A number there is a name only if the value is the only other cell. Otherwise the file is ambiguous and refused, as it was
before.

**Test.** `test_csv_row_numbers_read_as_names.py`.
