# The audit checker passes a false claim if a row has a tiny coefficient

**Found by** a review of [the fix for extreme numbers](audit_refutes_extreme_numbers.md).

**How it showed.** With `1e-13 x <= 4e-13`, a false presolve claims the maximum 3. HiGHS drops the coefficient and finds 10, which violates the row by 6e-13. The checker of 0.3.0 refuted this export, and the true one.
After that fix the claim on the original model was undecided in both, and the confirmed tree gave the false one the exit code 0.

**Cause.** No tolerance separates the two. The point of HiGHS says nothing about the claim.

**Fix.** A branch and bound in rational arithmetic decides each claim for which HiGHS finds a point or drops coefficients. It begins at that point, and with its integer values.
After its timeout, a point within 1e-9 refutes the claim, as in 0.3.0. If that point may owe its objective to a tiny coefficient, the exit code is 3, whichever other proof is confirmed.

**Rejected.** Completing only the integer values of that point: it refutes, but cannot confirm. Refuting after every timeout: that refutes true results of large models.

**Cost.** Up to one more `--time-limit` for such a claim.

**Tests.** `tests/audit/tests/test_exact_search.py`.
