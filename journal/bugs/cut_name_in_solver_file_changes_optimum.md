# A backslash or a space in a name changed the optimum of a solver's LP file

**Found by** the tester of the clients, from the refusals among random models with unusual names.

**How it showed.** Both files get a wrong result, without a warning.

| Writer | Name | Read as | Result |
|---|---|---|---|
| gurobipy | `lease[DB\Cargo]` | The column `lease[DB`, and a comment that removes the other terms of the line, and the other names of `Binaries` | `optimal` at 29.67 instead of 35 |
| PySCIPOpt | `flow[Berlin - Hamburg]`, continuous and without bounds | The column `flow[Berlin` minus the column `Hamburg]` | `unbounded` instead of 210 |

SCIP's file of the first model gives 41.6, with a warning about unused columns. Gurobi's own reader misreads the first file too.

**Promise.** P1, and that [input with two readings is refused](../decisions/ambiguous-input.md). Version 0.3.0 refuses all three files, so this is a regression, from commit a3b0ca0b.

**Cause.** Since [a name may have an unbalanced bracket](solver_name_with_unbalanced_bracket_refused.md), `check_new_name` (crates/shared/model/src/read/lp/ambiguity.rs) accepts the parts of a cut name.
The lexer starts a comment at a backslash inside a word, although in a solver's file only white space ends a name. `check_stated_column_count` accepts more columns than SCIP's header states, here 5 for 3.
Version 0.3.0 misreads such names too if they have no bracket, such as `Berlin - Hamburg`.

**Fix.** Under a solver's header comment, a backslash directly after a name is refused. Under SCIP's, so is a sign without a coefficient after a term such as `+1 x`, which SCIP never writes between terms.

**Rejected.** Refusing more columns than SCIP's header states. It would refuse each file to which somebody has added a variable, and miss `A - B` beside `B - A`.

**Cost.** In such a file, a typed comment needs a space before it, and a term that is appended to one of SCIP needs a coefficient.

**Tests.** `test_backslash_in_name_changes_optimum`, `test_spaced_hyphen_in_name_changes_optimum` and `test_typed_comments_and_terms`.
