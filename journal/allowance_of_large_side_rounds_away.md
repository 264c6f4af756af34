# The allowance of a side above 2^32 can round away (open)

**Found by** the clients tester's fuzzer of repeated solves, at Pyomo's seed 900085. Version 0.3.0 has it too.

**How it showed.** An LP of four variables has the optimum 4968645061.24272727..., which Python computes as 4968645061.242727. With the row `cost <= 4968645061.242727`, it is `infeasible`.
The literal model is infeasible by 2.7e-7, but the table of allowances gives that rounded number 4.99e-7.

**Cause.** The canonical model stores the sum of a side and its allowance in binary64. From 2^32 on, the spacing is 9.5e-7, so the sum can round back to the side. The oracle does the same.

**No fix was attempted.** Rounding outward would change the canonical model, and so the hashes and answers of stored jobs. From 2^33 on, it would also exceed the limit of 1e-6 for an allowance.

**Test.** `test_allowance_of_large_side_rounds_away`, which is expected to fail.
