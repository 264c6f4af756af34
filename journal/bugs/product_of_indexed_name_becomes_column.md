# A typed product of a name with an index in parentheses became a column

**Found by** the late tester, among 111 typed terms under five header comments, in a test of [an earlier fix](compact_product_in_solver_file_becomes_column.md).

**How it showed.** In a file with the header comment of Gurobi or SCIP, the row `load(1) + 10*(1-open(1)) <= 4` gives `optimal` at 13 instead of 10, without a warning.
`2*(x(1)+y(2))`, `(x(1)+y(2))/2` and `(1/2)*x(1)` also become new columns, and so does `(1/2)x` with any name. Without the header comment, they are refused.

**Promise.** F9, and F10: under such a header, a name is an error if it is also an expression of other columns.

**Cause.** In `check_compound_name` (crates/shared/model/src/read/lp/ambiguity.rs), `is_nested_expression` replaces every parenthesis by `*`, which also splits the column `open(1)`.
It needs an operator outside the parentheses, which `(1/2)x` lacks.

**Fix.** `flatten_groups` keeps the parentheses that follow a name, and either reading counts. A name that starts with a parenthesis needs no operator outside it.

**Test.** The test of this name, with names of a similar form that stay columns.

**Implicit products.** `open(1)(load(0)+load(1))` has no operator outside its brackets, and only its first parenthesis was tried as the start of a sum. Each outer pair is tried now
(`test_implicit_product_of_indexed_name_becomes_column`).

**In 0.3.0.** It has the same wrong optima.
