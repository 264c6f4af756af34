# Parentheses that are typed into an LP file of Gurobi became columns

**Found by** the tester of the clients, in 9 of 18 typed rows.

**How it showed.** The row `north + 10 (open - 1) <= 4` is added to a file with Gurobi's header comment. The job is `optimal` at 19 instead of 18, without a warning, and its plan violates that row.
`(north + south)/2 <= 2` and `abs(north - 1) <= 3` have no effect either.

**Promise.** P1. docs/user/formats.md makes `4(a + b)` and `abs(a)` errors, and the [entry of the change](solver_name_with_unbalanced_bracket_refused.md) says that a typed sum stays one.
Version 0.3.0 refuses all 18 rows, so this is a regression, from commit a3b0ca0b.

**Cause.** `check_new_name` (crates/shared/model/src/read/lp/ambiguity.rs) accepts `(open`, `1)` and `south)/2` as new columns under that header. `is_closing_term` catches only a column followed by `)`.
The same change lets a [cut name](cut_name_in_solver_file_changes_optimum.md) pass.

**Fix.** If one name has an excess closing bracket, a name with an open one is refused if it can begin a sum: only a factor or a function precedes its bracket, or a column follows it.

**Rejected.** Refusing every file with both kinds of name, since a solver writes `x_(1` and `x_1)` as they are.

**Tests.** `test_typed_parentheses_in_gurobi_file_become_columns` and `test_names_with_opposite_brackets_are_read`.
