# `free` dropped an upper bound

Found by the files tester.

**Symptom.** CBC and python-mip write a column with only an upper bound as `x <= 15` and `x Free`. The optimum was -100 instead of -19.

**Cause.** `free` set both bounds. CPLEX, Xpress and HiGHS do that too; Gurobi, SCIP and CBC keep the upper bound.

**Fix.** `free` removes only the lower bound, since the one writer that produces this form means that, and a warning names the column. No writer is
known to put `free` after two finite bounds, or `FR` after `UP` in MPS, so those are refused.

**Test.** `free_keeps_an_upper_bound` in `crates/shared/model/tests/dialects.rs`, and the regression test of this name.
