# A pattern matched the generated number of a row

**Found by** the leads tester.

**How it showed.** `cover(*2)` also relaxed the second row labelled `cover(mon,5)`.

**Cause.** Its name is `cover(mon,5) (row 2)`, and patterns were compared with that name and with the label.

**Fix.** Only a pattern that contains `(row` is compared with the generated name.

**Cost.** None.

**Test.** `test_relax_rows_matches_generated_row_number`.
