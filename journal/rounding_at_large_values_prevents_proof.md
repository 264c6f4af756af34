# Two small models with large values get no proof (open)

**Found by** the fuzzer of large numbers. Both jobs report only valid results. No fix was attempted.

| Seed | How it shows | Cause | Test |
|---|---|---|---|
| 21304517 | `failed` with the optimum 8000000055130093, and a bound 1 below it. So does 0.3.0. | The lattice has the step 1 and allows no tolerance. The last leaf has continuous columns with costs of 1e15, and its certificate stays one step short. | `continuous_costs_near_2_53_fail` |
| 22203244 | No end, where 0.3.0 answers `infeasible` | A row of 1e13 is infeasible by 5e-4. The LP of the tree, which has lost a row in a restart, is feasible. The original problem refutes each leaf, but an unbounded integer gives endless leaves. | `restart_admits_ray_of_infeasible_leaves` |

Seed 21201931 ends as `infeasible_or_unbounded` and is infeasible. That is the documented result of the search's work limit.
