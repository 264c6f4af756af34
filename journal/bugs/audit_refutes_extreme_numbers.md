# The audit checker refutes true results with `AbsTol=1e30` or coefficients of 1e-13

**Found by** the second history tester, as a lead.

**How it showed.** Each job with a level's tolerance from 1e20 on was refuted with "a level may worsen by inf". Of 1,000 random models with coefficients from 1e-15 to 1e-11, 15 were refuted. Simple models with one such coefficient all passed.

**Cause.** A side of 1e20 or more is infinite in MPS. And a point of HiGHS counted as a counterexample if it violated no row by over 1e-9, which in a row of such coefficients admits a change of a variable by 10,000.

**Fix.** An infinite limit is accepted if the tolerance reaches 1e20, and is still refuted otherwise. In a row with a coefficient up to 1e-6, the 1e-9 is multiplied by that coefficient, plus the rounding error of the row.
A point beyond that refutes nothing and confirms nothing, so the claim is undecided. That [passed false claims](audit_passes_false_claim_with_tiny_coefficient.md), so an exact search now decides. One of the 15 [has another cause](audit_refutes_leaf_closed_without_presolve.md).

**Tests.** `test_infinite_limit_needs_its_tolerance` and `test_tiny_violation_is_no_counterexample` in `tests/audit`.
