# A binary model with a ray stayed undecided

**Found by** the search for the cause of [a failure of `test_unbounded_relaxation_never_ends`](two_ci_failures_without_a_cause.md). Its model took 36 s and ended as `infeasible_or_unbounded`. With one more bound, it is `infeasible` after 20 s.
The test allows 2.5 times that time, so a slowdown by 1.4 between its two solves fails it. Another load on the processor causes that much.

**Cause.** The search for a feasible point always used the general engine, which is far slower on this model than the dense one.

**Fix.** That search may select a special engine if all integer columns are binary, which is where that choice is reliable. The model is now `infeasible` after 10 s, so the ratio is 0.5 instead of 1.8.

**Tests.** `test_binary_model_with_ray_is_decided`. `test_undecided_model_with_ray_ends` keeps the case of the work limit, with a general integer.
Its ratio of 2.1 to the reference is too near 2.5 for a limit in processor time, so it has that limit in counted work: 28 s, of which every run takes 23.7 s.
That reading was the same to the nanosecond in runs of 33, 103 and 167 s, with pauses of up to 12 s.

**Cost.** A model with binary and continuous columns for which the dense engine is the wrong choice can now reach the work limit. None is known.
