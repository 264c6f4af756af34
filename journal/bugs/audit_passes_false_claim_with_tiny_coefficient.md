# The audit checker passes a false claim if a row has a tiny coefficient

**Found by** a review of [the fix for extreme numbers](audit_refutes_extreme_numbers.md).

**How it showed.** With `1e-13 x <= 4e-13`, a false presolve claims the maximum 3. HiGHS drops the coefficient and finds 10, which violates the row by 6e-13. The checker of 0.3.0 refuted this export, and the true one.
After that fix the claim on the original model was undecided in both, and the confirmed tree gave the false one the exit code 0.

**Cause.** No tolerance separates the two. The point of HiGHS says nothing about the claim.

**Fix.** A branch and bound in rational arithmetic decides each claim for which HiGHS finds a point. It begins at that point, and with its integer values.
After its timeout, a point within 1e-9 refutes the claim, as in 0.3.0. If that point may owe its objective to a tiny coefficient, the exit code is 3, whichever other proof is confirmed.

At first it otherwise ran only for dropped coefficients. But HiGHS also confirmed 8 of 3,922 false bounds of random models with tiny numbers, as it does for the checker of 0.3.0.
So the search decides every claim on a model with a coefficient or a cost up to 1e-6, until its first timeout on that model.

Of 7,548 false bounds, 2 still passed, both of one model whose only tiny number is a range of 2e-8. Every equation with an allowance has such a range, and HiGHS proved a false bound for 1 of 6,438 more models like it.
So the search now runs on every model until its first timeout. If HiGHS has proven the bound, and the model has no tiny coefficient or cost, that timeout is 1 s.

**What remains.** After a timeout, the checker trusts the bound of HiGHS. A false result then passes if HiGHS makes the same error. `test_false_bound_of_highs_passes_after_timeout` is expected to fail.

**A second solve without presolve failed.** It corrects HiGHS on the three models of the tests. But of about 4,500 random models with coefficients from 5e-11 to 7e5, HiGHS proved a false bound for at least 14 with presolve,
22 without it, and 6 both ways. Leaving every claim undecided after a timeout would confirm no model beyond the reach of a rational simplex.

**Rejected.** Completing only the integer values of that point: it refutes, but cannot confirm. Refuting after every timeout: that refutes true results of large models.

**Cost.** Up to one more `--time-limit` for such a claim, and up to 1 s for any other.

**Tests.** `tests/audit/tests/test_exact_search.py`.
