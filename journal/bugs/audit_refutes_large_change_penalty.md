# The audit checker refuted jobs with a large presolved constant

**Found by** the operator tester.

**How it showed.** The checker refuted correct jobs with `--change-penalty 1e12` on 200 duties, and with integers near 6e15.

**Cause.** Presolve rounds its objective constant down. The checker's estimate of that error ignored that each added term rounds the sum.
It also made no allowance if the export had a lattice, although presolve states that of all integers beside an inexact constant.

**Fix.** The estimate grows with the number of removed columns, and also applies to that lattice.

**Test.** Both tests of `test_audit_refutes_large_change_penalty.py`.

**Cost.** A claim about the presolved model that is false by less than the larger estimate is undecided instead of refuted. The check of the original model has no such allowance.
