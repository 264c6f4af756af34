# The audit checker passes a false claim if a row has a tiny coefficient

**Found by** a review of [the fix for extreme numbers](audit_refutes_extreme_numbers.md).

**How it showed.** With `1e-13 x <= 4e-13`, a false presolve claims the maximum 3. HiGHS drops the coefficient and finds 10, which violates the row by 6e-13. The checker of 0.3.0 refuted this export, and the true one.
After that fix the claim on the original model was undecided in both, and the confirmed tree gave the false one the exit code 0.

**Cause.** No tolerance separates the two. The point of HiGHS says nothing about the claim.

**Fix.** A branch and bound in rational arithmetic decides each claim for which HiGHS finds a point. It begins at that point, and with its integer values.
After its timeout, a point within 1e-9 refutes the claim, as in 0.3.0. If that point may owe its objective to a tiny coefficient, the exit code is 3, whichever other proof is confirmed.

At first it otherwise ran only for dropped coefficients. But HiGHS also confirmed 8 of 3,922 false bounds of random models with tiny numbers, as it does for the checker of 0.3.0.
So the search decides every claim on a model with a coefficient or a cost up to 1e-6, until its first timeout on that model.

**Limit.** The checker still trusts a bound of HiGHS for other models, and after a timeout. Of 7,548 false bounds, 2 then passed, both of one model whose only tiny number is a range of 2e-8.
Every equation with an allowance has such a range, so that would add a timeout to the checks of many large models.

**Rejected.** Completing only the integer values of that point: it refutes, but cannot confirm. Refuting after every timeout: that refutes true results of large models.

**Cost.** Up to one more `--time-limit` for such a claim.

**Tests.** `tests/audit/tests/test_exact_search.py`.
