# An unused variable made a multi-objective file of Xpress unreadable

**Found by** the files tester.

**How it showed.** The error was that a column of `BOUNDS` is not defined in `COLUMNS`.

**Cause.** With several objectives, Xpress writes no zero cost for a column without coefficients.

**Fix.** In such a file, `BOUNDS` and the sets define the column, with the warning about an unused one. That includes a semicontinuous column and the binary of
an indicator.

**Cost.** None.

**Test.** `test_xpress_objectives_with_unused_column_refused`.
