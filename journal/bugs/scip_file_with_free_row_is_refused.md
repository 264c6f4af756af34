# An MPS file of SCIP with a row without a finite side is refused (open)

**Found by** the tester of the solver fixes, among 26 kinds of small models that PySCIPOpt wrote.

**How it showed.** A linear model has the row `south <= capacity`, with an infinite capacity. Its MPS file is refused: "SCIP's header states 3 constraints, but the file has 2; SCIP omits those
that MPS cannot state, so state them by linear rows". All rows are linear, and the LP file of the same model is read.

**Promise.** docs/user/formats.md: MPS files of SCIP are read. It states this error for an omitted constraint, but no constraint is lost here. Version 0.3.0 solves the file, so this is a regression, from commit 87291dc3.

**Cause.** SCIP counts a row with two infinite sides in its header, and does not write it. `check_stated_constraint_count` (crates/shared/model/src/read/mps/mod.rs) expects an `N` row for it.
The file equals that of a model with an omitted `xor`, so perhaps only the message and the documents can change. They should name this cause.

**No fix is possible.** A model of three binary variables was written once with `a <= inf` and once with an `xor` of that name. The two MPS files are equal byte for byte, so a reader
that solves the first [solves the second without its constraint](scip_omits_constraints_silently.md). That wrong answer is worse than this refusal. A second reader repeated this with `a + b + c >= 2` and unit costs: the files are equal, and SCIP finds the optima 2 and 3.

**Changed.** The error names both causes, and recommends LP, where they differ.

**Tests.** `test_scip_file_with_free_row_is_refused`, which is expected to fail, and `test_refusal_of_ambiguous_file_names_free_rows`.
