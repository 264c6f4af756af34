# A backslash or a space in a name changes the optimum of a solver's LP file (open)

**Found by** the tester of the clients, from the refusals among random models with unusual names.

**How it showed.** Both files get a wrong result, without a warning.

| Writer | Name | Read as | Result |
|---|---|---|---|
| gurobipy | `lease[DB\Cargo]` | The column `lease[DB`, and a comment that removes the other terms of the line, and the other names of `Binaries` | `optimal` at 29.67 instead of 35 |
| PySCIPOpt | `flow[Berlin - Hamburg]`, continuous and without bounds | The column `flow[Berlin` minus the column `Hamburg]` | `unbounded` instead of 210 |

SCIP's file of the first model gives 41.6, with a warning about unused columns. Gurobi's own reader misreads the first file too.

**Promise.** P1, and that [input with two readings is refused](ambiguous-input.md). Version 0.3.0 refuses all three files, so this is a regression, from commit a3b0ca0b.

**Cause.** Since [a name may have an unbalanced bracket](solver_name_with_unbalanced_bracket_refused.md), `check_new_name` (crates/model/src/read/lp/ambiguity.rs) accepts the parts of a cut name.
The lexer starts a comment at a backslash inside a word, although in a solver's file only white space ends a name. `check_stated_column_count` accepts more columns than SCIP's header states, here 5 for 3.
Those two checks would also cover names without brackets, such as `Berlin - Hamburg`, which were not run.

**Tests.** `test_backslash_in_name_changes_optimum` and `test_spaced_hyphen_in_name_changes_optimum`, which are expected to fail.
