# A dense column blocked the selection of a neighbourhood

**Found by** the tester of model shapes.

**How it showed.** A fit of 7 columns and 100,000 rows stalled, and kept its cores after the job.

**Cause.** `select_difference` tested all rows of a column once for each open row that has the column.

**Fix.** Each column is tested once. `RowStructure` also stores the classes of each column, which several loops had recomputed for each row.

**Cost.** One byte a column. The selections are unchanged.

**Tests.** `test_dense_column_blocks_neighbourhood_selection`.
