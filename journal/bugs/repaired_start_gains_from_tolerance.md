# A repaired start beat the optimum by using the tolerance

**Found by** the developer of the request fixes: seed 25337 of `better_point_that_needs_the_tolerance_is_found` failed in 20 of 32 runs under load.

**How it showed.** Every point of the model needs a violation of 2e-9, and its optimum is 217.90. With a partial `--start`, 11 of 40 solves on
one thread and 26 of 40 on four were `optimal` at 194.82, with a violation of 6e-7 and worse integer values.

**Cause.** The repair is a sub-MIP, which solves no leaf in rational arithmetic. It takes the LP with rows widened by 6e-7 instead. The job's bound
refuses such a point, but the repair can end before there is one.

**Fix.** An inaccurate solution of the repair gets its completion with the least violation. The seed then passed in 32 of 32 runs.
Dropping the widened LP from sub-MIPs was rejected, since such starts could then be ignored.

A tester found that a rounded blend ended 0.8% below its proven bound when started from its own optimum. That happened in 32 of 32 solves
before this fix, and in none of 96 after it.

**Tests.** `repaired_start_does_not_gain_from_the_tolerance` and `test_own_start_beats_proven_blend_optimum`.

**Large models** (`repaired_start_of_large_model_does_not_gain_from_the_tolerance`). That completion was one rational solve, skipped above 5,000 nonzeros,
so 3,000 unrelated rows brought the gain of 34 back. `minimize_violations` now completes each violated component by itself. One that is too large for rational
arithmetic takes two LPs in floating point: the least total violation, and then the best point with it. One LP with a penalty would not do, as the dual is 5e7 here.

**A feasible start above 20,000 nonzeros** [moves to a nearby point](inexact_start_stays_pending.md) instead of being optimized. That point is exactly feasible, so it is
an incumbent like any exact start, and the search improves on it. If there is none, the start takes the path of a small model. The variant `InexactStart` of
`tolerance_rule` checks the status and the optimum with starts that use the whole tolerance, on both sides of that size.

**A sub-MIP's point** (`start_leaves_no_large_gain_from_spare_tolerance`). The developer found that one of 100,000 seeds of `tolerance_rule` ended at -302.25 instead of -302.12
if it had a start. The sub-MIP of `dense_guard.rs` submitted the point of its widened LP, and `spare_tolerance.rs` kept that gain in three ways:

| Cause | Fix |
|---|---|
| Any gain above 1e-5 of the objective was kept, for the sake of nearly parallel rows | That now needs a continuous coefficient with over 5 digits |
| On four threads, idle ones repeated the proof until its work *limit* passed 1 s, after which gains are kept. The test failed in 6 of 25 runs | A proof that *used* under 2 ms of estimated work does not count. The test then passed in 30 of 30 runs |
| A pool that finished during the completion accepted the point as it was | It keeps its incumbent. This was the first guess for the four threads, and did not stop their failures |
