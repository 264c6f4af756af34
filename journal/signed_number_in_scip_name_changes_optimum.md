# A signed number in a name changes the optimum of SCIP's LP file (open)

**Found by** the service tester, among 80 name templates in files of PySCIPOpt and gurobipy.

**How it showed.** With continuous variables `flow[Berlin +1d]` or `flow[Berlin +1]` without bounds, the unedited file is `optimal` at 130 instead of 210, without a warning.
Version 0.3.0 refuses both files, so this is a regression. It also misreads `Berlin +1d`, which has no bracket.

**Promise.** P1, and that [input with two readings is refused](ambiguous-input.md).

**Cause.** `check_scip_sign` (crates/model/src/read/lp/ambiguity.rs) accepts any sign before a digit, although SCIP writes a space after each coefficient. The name becomes the columns `flow[Berlin` and `d]`.
[The earlier fix](cut_name_in_solver_file_changes_optimum.md) covers only a sign without a coefficient.

**Related.** These files are misread without a warning too, also by 0.3.0, and have no test: a row of SCIP or Gurobi that is named `\Berlin` or `st\Berlin` is dropped, and Gurobi's column `-Berlin` becomes a negated term.

**Test.** `test_signed_number_in_scip_name_changes_optimum`, which is expected to fail.
