# Two continuous columns of gurobipy with one name are merged silently (open)

**Found by** the fix of [merged columns](repeated_labels_merge_gurobi_columns.md). Two variables `overtime` in rows with distinct labels give the optimum 2 instead of 0, without a warning.

**Cause.** Gurobi lists a continuous column without a cost or a bound only in its rows, so the file equals that of one variable.

**Not fixed.** A reader can only warn about every such column that is in two rows, which most correct files have. The test's file is typed in Gurobi's layout.

**Test.** `test_gurobi_columns_without_evidence_are_merged`, which is expected to fail.
