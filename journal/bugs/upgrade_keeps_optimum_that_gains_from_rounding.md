# The upgrade keeps an optimum of 0.2.0 that gains from rounding errors

**Found by** the second operator tester, who ran the cases of `tests/numerics` through an upgrade from 0.2.0.

**How it showed.** A tour with times of 4e9 and costs of delay stayed `optimal` at 1,937,083.28, without a warning. Its optimum is 1,937,084.3, and the tolerance is 0.002.
Fourteen variants of `cutoff_admits_optimum_of_random_tours` stay too low in the same way. Given as a start, such a solution is `repaired` to the true optimum.

**Promise.** A3 and A31. Version 0.3.0 keeps that result too, although its own solve is right.

**Cause.** 0.2.0 did not complete its solutions exactly, so its times are a few ulps early. `judge_converted_job` only calls `accept_solution`, which allows that rounding error.
`may_have_hidden_rounding_error` describes the faults of 0.3.0: it needs 14 digits in a row, or a million nonzeros before it completes the solution.

**Fix.** The upgrade completes the solution of each job from before 0.3.0, as for a start. If that is worse or fails, the job is retired or restarts. That includes the jobs that 0.3.0 has kept.

**Cost.** One check of a start for each such job. **Test.** The test of this name.
