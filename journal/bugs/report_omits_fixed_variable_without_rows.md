# A report omitted the change of a fixed variable that is in no row

**Found by** the promises tester, as a regression from 6533434.

**How it showed.** A start omits a continuous variable as 0, and `--fix` or its bounds set it to 20. If it was in no row, the report did not list it as changed.

**Cause.** `prepare_start` took such a column for an objective constant, which the start's model may have lacked, and gave the start its fixed value.

**Fix.** A column counts as that constant only if the model's own bounds fix it at 1, as Pyomo and Gurobi write it. A variable that the model fixes at 1 and has in no row
cannot be told from it.

**Test.** `test_report_omits_fixed_variable_without_rows.py`.

**Cost.** A start that omits another such variable needs a repair, as in 6533434. So does a start that omits the constant, if `update` or `resume` adds it as a new one to a job with `--fix`,
since a stored job does not always list its fixed columns.
