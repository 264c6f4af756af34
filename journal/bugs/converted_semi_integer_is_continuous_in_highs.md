# HiGHS read a converted semi-integer column as semicontinuous

Found by the guards tester.

**Symptom.** HiGHS gave 4.5 for the output of `convert`, and 4 for its input.

**Cause.** The writer used `SC` between integer markers. HiGHS lets `SC` replace the type.

| Bound lines | HiGHS 1.16 | SCIP | Gurobi 14 | CPLEX 22.2 | Xpress 9.9 |
|---|---|---|---|---|---|
| `SI` | 4 | 4 | 4 | refused | refused |
| `SI`, then `SC` | 4 | 4 | 4.5 | refused | refused |

**Fix.** The writer uses `SI`. Its set names `RHS`, `RNG` and `BND` now also differ from every row or column, since the set name is optional in free MPS.

Converting models with keywords as names showed two more cases. HiGHS drops a column named `NAME` or `OBJSENSE` without a message (45 instead of 13), and SCIP
takes a name that starts with `$` for a comment. The writer renames those, which changes one column each in the public files `pang` and `silly-names`.

**Cost.** CPLEX and Xpress refuse a converted model with a semi-integer column. That is better than another optimum without a message.

**Test.** `constructs_that_other_solvers_misread_are_avoided` in `crates/shared/model/tests/conversion.rs`, and the regression test of this name.
