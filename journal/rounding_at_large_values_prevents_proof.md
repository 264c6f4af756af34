# A small model with large values gets no proof (open)

**Found by** the fuzzer of large numbers. The job reports only valid results. No fix was attempted.

| Seed | How it shows | Cause | Test |
|---|---|---|---|
| 21304517 | `failed` with the optimum 8000000055130093, and a bound 1 below it. So does 0.3.0. | The lattice has the step 1 and allows no tolerance. The last leaf has continuous columns with costs of 1e15, and its certificate stays one step short. | `continuous_costs_near_2_53_fail` |

Seed 21201931 ends as `infeasible_or_unbounded` and is infeasible. That is the documented result of the search's work limit.
