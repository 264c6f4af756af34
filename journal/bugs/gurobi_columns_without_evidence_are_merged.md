# Two continuous columns of gurobipy with one name are merged silently (open)

**Found by** the fix of [merged columns](repeated_labels_merge_gurobi_columns.md). Two variables `overtime` in rows with distinct labels give the optimum 2 instead of 0, without a warning.

**Cause.** Gurobi lists a continuous column without a cost or a bound only in its rows, so the file equals that of one variable.

**No fix is possible.** With gurobipy 14.0, this model was written once with one variable `overtime` and once with two:

    Minimize
      agency
    Subject To
     early: overtime + agency >= 3
     late: overtime <= 1

The two files are equal byte for byte, and Gurobi's optima are 2 and 0. Unlike [SCIP's](scip_columns_with_one_name_are_merged.md), the header has no count of variables, and
there is no checksum. So any reader that solves the first model gives a wrong optimum for the second.

**Rejected.** Refusing or warning about each such column in two rows. The hidden variable can also share the name of one that has a cost or a bound, so that would apply to nearly every file of Gurobi.
Gurobi warns about the names when it writes the file, and its MPS export is right.

**The second reader's verdict.** The argument holds, but the known issue understated the bug, which needs only one of the two variables to lack a cost and a bound. With gurobipy 14.0, the first `overtime` got a cost, an upper bound
or the type integer, with distinct and with repeated labels. In all six cases the files of one and of two variables were equal, and the job was `optimal` at the first one's optimum, without a warning.
The text and the test now include them. The warning for repeated labels stays limited to columns that only rows list: for the others it would name nearly every variable of those rows, and fix nothing.

**Test.** `test_gurobi_columns_without_evidence_are_merged`, which is expected to fail.
