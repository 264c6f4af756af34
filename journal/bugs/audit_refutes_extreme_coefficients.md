# The audit checker refuted models with very small or large coefficients

**Found by** the operator tester.

**How it showed.** Correct jobs with a coefficient of 1e-9 or a big-M of 1e15 were refuted.

**Cause.** The checker took the matrix from HiGHS, which by default drops entries up to 1e-9 and refuses those from 1e15 on.

**Fix.** HiGHS gets its widest limits. It still drops entries up to 1e-12, so the checker reads those itself for its feasibility check.
If they can change a row by more than the tolerance of HiGHS, a bound of HiGHS decides nothing.

**Test.** `test_audit_refutes_extreme_coefficients.py`.
