# A signed number in a name changed the optimum of SCIP's LP file

**Found by** the service tester, among 80 name templates in files of PySCIPOpt and gurobipy.

**How it showed.** With continuous variables `flow[Berlin +1d]` or `flow[Berlin +1]` without bounds, the unedited file is `optimal` at 130 instead of 210, without a warning.
Version 0.3.0 refuses both files, so this is a regression. It also misreads `Berlin +1d`, which has no bracket.

**Promise.** P1, and that [input with two readings is refused](../decisions/ambiguous-input.md).

**Cause.** `check_scip_sign` (crates/shared/model/src/read/lp/ambiguity.rs) accepts any sign before a digit, although SCIP writes a space after each coefficient. The name becomes the columns `flow[Berlin` and `d]`.
[The earlier fix](cut_name_in_solver_file_changes_optimum.md) covers only a sign without a coefficient.

**Related.** These files were misread without a warning too, also by 0.3.0: a row of SCIP or Gurobi that is named `\Berlin` or `st\Berlin` is dropped, and Gurobi's column `-Berlin` becomes a negated term.

**Fix.** In SCIP's file, a term must be followed by a signed number that is a word of its own, and then by the end of the line or a name that does not close its bracket.
Under a solver's header, a label with a backslash is refused, unless the backslash starts the line. In Gurobi's file, so is a word such as `-Berlin` after a number or a sign.

**What remains.** A name such as `Berlin +1 day` gives the text that SCIP writes for two terms. Only the header's count differs, which an added variable changes too, and an unused one can restore.
`test_scip_name_with_form_of_two_terms_is_split` is expected to fail. A backslash in the first column always starts a comment, also if PuLP has written it as part of a row's name.

**Tests.** `test_signed_number_in_scip_name_changes_optimum`, `test_name_that_starts_like_comment_or_term` and `test_scip_objective_with_constant_is_read`.
