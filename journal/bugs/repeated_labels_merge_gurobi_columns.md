# Distinct columns of a gurobipy file were merged

**Found by** the files tester.

**How it showed.** Two calls of `addRange(..., "staff")` gave the optimum -4 instead of -7, and `addVars(name="duty")` in a loop 7 instead of 2.

**Cause.** Gurobi writes distinct variables with one name unchanged. The refusal of repeated row labels had stopped most such files, and 0.3.0 removed it.

**Fix.** Gurobi lists a column at most once in an expression, in `Bounds` and in the integer sections, so under its header comment a second occurrence is
refused. SCIP has the same habit, and states its number of variables, so its file is refused if it also has fewer names than that. Xpress refuses such names
itself, and CPLEX and HiGHS rename them.

**Rejected or wrong.** A continuous column without a cost or a bound is listed only by its rows, so a second one of that name leaves no evidence: Gurobi 13
wrote the same text for one variable and for two. The order of the terms does not tell either. Refusing each such column in rows with a repeated label would
refuse every flow model whose balance rows share a label, so those columns are named in a warning. Without a repeated label they stay undetected.

**Cost.** An edited file of Gurobi with a second bound line is refused until its comment is removed.

**Test.** `test_repeated_labels_merge_gurobi_columns`.
