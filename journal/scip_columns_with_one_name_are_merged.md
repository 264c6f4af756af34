# Two variables of a SCIP file with one name are merged without a warning (open)

**Found by** the answers tester.

**How it showed.** PySCIPOpt wrote an LP file with two continuous variables named `spare`, in different rows. SCIP's optimum is 5, and the job was `optimal` at 20,
without a warning. The header of the file states 2 variables, and the model has 1. Of 60 random files with one repeated name, 44 were refused, and 8 had a wrong optimum.

**Promise.** P1: a reported optimum is that of the user's model. Version 0.3.0 has the bug too, so [the fix for repeated names](repeated_labels_merge_gurobi_columns.md) is incomplete.

**Cause.** `check_repeated_columns` sees that SCIP's header states more variables than the file has names, but reports that only if a column is also listed twice.
SCIP omits default bounds, so a continuous variable without a cost is listed only by its rows. The warning for such columns is only for Gurobi's files.
SCIP also counts variables that it does not write, such as unused ones, so the count alone may justify only a warning.

**Test.** `test_scip_columns_with_one_name_are_merged`.
