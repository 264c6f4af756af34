# The audit checker refutes a leaf that was closed on the original model (open)

**Found by** a fixer, in 2 of 1,500 random models with levels or one objective, and coefficients from 1e-15 to 1e-11.

**How it showed.** The result is right, but the checker finds a point of `presolved_mps` that is better by 7e-8 of the objective, and refutes the only closed leaf.

**Cause.** Presolve replaces a row of such coefficients by bounds that it rounds outward, so its model has points that the original lacks. The search closes such a leaf by a proof on the original model. The export states it as a claim on the presolved one.

**Attempts.** The checker could call a counterexample undecided if it is below a bound that HiGHS has confirmed on the original model. But HiGHS drops these coefficients, and confirms nothing here.
Calling it undecided for every model with such coefficients would also pass a faulty worker. The export needs a mark on the leaf, which the ledger does not store.

**Test.** `test_leaf_closed_without_presolve_is_not_refuted` in `tests/audit`.
