# A cutoff improved the optimum of a model with rounded batch sizes

**Found by** the numbers tester.

**How it showed.** A lot-sizing model with 5 rows was `optimal` at 1153.0877, and at 1152.7254 with that value as `--cutoff`.
6533434 reported 1150.8877 in both cases. `check` accepts that solution, and with it as the start the job was `optimal` at 1150.8877.

**Cause.** Both better plans make 9 batches of 33.333333, which leaves a stock of -3e-6 in the third period. Three rows and one bound share that shortage,
so the plans need a violation of at least 7.5e-7. A completion may use 9.9e-7, but a ray covered 5e-7. So the tree pruned integer values that the job accepted from a start or a heuristic.

**Fix.** A ray [with a rounded number](wider_ray_undoes_strict_inequality.md) covers 9.9e-7 (`FARKAS_TOLERANCE`). The model is `optimal` at 1150.8877 with and without the cutoff.

| Of 1,200 random transport, facility and blend models, on one thread | Count |
|---|---|
| `infeasible` before, and now `optimal` | 9 |
| A better optimum, by 1 to 25% | 4 |
| A worse status or optimum | 0 |
| Another result with the optimum as the cutoff | 2 before, 0 after |

**Limit.** The documented promise stays at 5e-7. Of 36,000 further models of `perturbed_models.rs`, 4 are `infeasible` although that test's oracle finds a point that needs
between 4.9e-7 and 9.7e-7 (not traced).

**Cost.** A model that only the second half of the tolerance makes feasible now needs a search. In [an earlier trial](../decisions/own-solution-round-trip.md), 3 of 450 larger models went from
`infeasible` in 0.04 s to their limit of 2 s. The 1,200 models took 49.7 s instead of 49.2 s (builds with assertions, on a loaded machine).

**Tests.** `test_cutoff_improves_optimum_of_rounded_batches`, `test_blend_optimum_omits_large_violation`, `test_loose_cutoff_admits_inexact_optimum_of_large_model`
and `ray_covers_the_tolerance_of_rows_and_continuous_bounds`.
