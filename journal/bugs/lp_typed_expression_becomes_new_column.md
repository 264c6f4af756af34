# Typed expressions and misspelled bounds became columns

Found by the files tester.

**Symptom.** `trains!=4` and `|shift| <= 4` constrained new columns, and so did `Day <= 5` in `Bounds` for the column `day`.

**Cause.** The test for expressions knew only arithmetic operators, and `Bounds` added a column without a message.

**Fix.** `!=` and `|x|` are refused, and so is another column with a symbol or a `#` remark attached. A number whose exponent is also a column, as in `9e+5f`,
is refused. Every column that no row, set or objective uses gets the warning, wherever it first occurs. In a file without a solver's header comment, a bound
of such a column is an error if a used column differs from it only in letter case.

**First attempt.** The test for symbols also applied to files of CPLEX, HiGHS and CBC. Random models written by those solvers showed that they keep
names such as `x.` beside `x`, so their header comments, and those of PuLP and Pyomo, now switch it off.

**Not detectable.** `x + 10k >= 5` is valid LP with the column `k`. Any other misspelled bound looks like the unused columns that solvers write, so it stays a warning.

**Tests.** `typed_expressions_are_not_columns` and `bound_of_an_unused_column_is_reported` in `crates/shared/model/tests/dialects.rs`, and the regression test of this name.
