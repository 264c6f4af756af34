# A product that is typed into a solver's LP file became a column

**Found by** the service tester, among 84 typed rows under four header comments.

**How it showed.** In a file with the header comment of Gurobi or SCIP, the row `load[1] + 10*(1-open) <= 4` gives `optimal` at 13 instead of 10, without a warning.
`2*(a+b)`, `(a+b)/2`, `(-2)*a` and `load[1]*(1 - 0.5)` also become new continuous columns, so their rows have no effect. Without the header comment, they are refused.
Version 0.3.0 has the bug too, but refuses `load[1]*(1 - 0.5)`, which is a regression.

**Promise.** F9, and F10: under such a header, a name is an error if it is also an expression of other columns.

**Cause.** In `check_compound_name` (crates/shared/model/src/read/lp/ambiguity.rs), `is_product` needs a name that ends with `)`, and a factor without `*`. `is_term` does not look into parentheses.
`is_opening_term` splits at the first bracket, which in `load[1]*(1` is that of the index.

**Fix.** A name with an operator outside its brackets is refused if it consists only of columns, numbers, functions, operators and parentheses. An opening term is also tested at its last parenthesis.

**Tests.** `test_compact_product_in_solver_file_becomes_column` and `test_names_with_operator_and_parentheses_are_read`.
