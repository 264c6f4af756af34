# A job's own solution was refused as a cutoff, as fixings or as a start

| Test | Found by | How it showed |
|---|---|---|
| `cutoff_at_inexact_regression_optimum_has_no_solution` | The tester of the numerical fixes | `cutoff` at the reported 3528953.3333325163, which is 8e-7 below the exact optimum |
| `own_relaxed_solution_ignored_at_cutoff` | The clients tester | The start was `ignored`: its recomputed slack was one ulp of the activity higher, at a penalty of 1e10 |
| `cancelling_continuous_costs_shift_objective` | The audit checker | A cutoff 1e-5 below the optimum 86308.42 gave 86292.34 |
| `fix_of_own_blend_solution_is_infeasible` | The tester of the numerical fixes | The solution file was `infeasible` as a `--fix` file |
| `own_rounded_solution_ignored_as_start` | The upgrade tester | A start without an exact completion was `ignored` |
| `cutoff_above_rounded_optimum_has_no_solution` | The exact tester | That model had come to pass, but its kind had not |

The figures below are for random blend, facility, transport and network models whose rounded data often need the tolerance. Before the fixes for
that kind, about 20 of 1,200 ended as `cutoff` at their reported objective, and 6 had no solution with their own solution fixed.

## Causes and fixes

| Cause | Fix |
|---|---|
| Negligible violations were worth up to 1e-10 of the objective, and a cutoff allows 5e-7 | A new incumbent moves to the nearest point within 2 times the rounding error of its rows (`objective_rounding.rs`) |
| Only the error of the objective's terms could be rounded away under a cutoff, and never for a start | A solution or a start may use 4 times the rounding error of its rows. A slack column has the error of its row |
| That rounding moved exact values, such as 34590 at a cost of 1.1e12 | A short decimal value has no rounding error, so it justifies no gain beyond the optimality tolerance |
| Sub-MIPs and widened LPs returned points that violate many rows by 6e-7 or 9.9e-7, and the job kept that gain | Such integer values get the best completion of least violation (`spare_tolerance.rs`), and a start is compared with it |
| A solution may use 1e-6, but a ray covers 5e-7, and pruning omits what the tolerance gains | With a cutoff, a small model first searches its widened problem for a limited amount of work. With fixed columns, the point whose other columns are 0 is tried (`root/inexact_solutions.rs`) |
| The margin above a cutoff was narrow if only capacities of 6 digits were rounded | A model with a relative tolerance has the wide margin too |
| A fixed value of 2761.70635 made the side 2761.706349 a margin, and a small fixed value raised the estimated amplification | Neither counts a fixed value |

An incumbent of least violation does not prune a node whose bound includes more of the tolerance. So a pool keeps the gain after 200 rational leaf solves,
after one that decides nothing, or after a sub-MIP proof of over 1 s that needed the gain. It may then also use the tolerance to meet a cutoff.

## Options that were tried

| Option | Result |
|---|---|
| Rays that cover 9.9e-7 or 1e-6 | Fixed the fixings and 6 of the cutoffs. But 3 of 450 larger models went from `infeasible` in 0.04 s to their limit of 2 s. [Adopted later](../bugs/cutoff_improves_optimum_of_rounded_batches.md), since narrower rays gave wrong optima |
| Submit the widened problem's point as it is | About 45 of the 1,200 had a better objective with the cutoff than without |
| Let every solution that needs the tolerance use more of it to meet a cutoff | No solution was missed, but 83 of the 1,200 had one at 3e-9 below their optimum. With the least violation, 9 of 1,800 have |

After these changes, 1,000 new models had no miss in four round trips each.

## A loose cutoff changed the optimum

**Found by** the limits tester, as a regression of the widened search. A schedule that misses its deadline by 1e-5 over 16 rows had the optimum 175, and 0 with `--cutoff 100000`.
The search submitted a point that needs over 5e-7, which a job without a cutoff excludes. Such a point now counts only within 0.1% of the cutoff, where the
cutoff can be its rounded objective (`test_loose_cutoff_changes_optimum`).

A job without a cutoff can find such a point by chance. A cutoff 1% above it then excluded it, in 8 of 1,200 models (`test_loose_cutoff_excludes_inexact_optimum`).
If the widened search meets such a point, the job now also searches without its cutoff for an estimated 0.5 s, and takes the best solution of that search. A model with over 5,000 nonzeros
has neither search. [Wider rays](../bugs/cutoff_improves_optimum_of_rounded_batches.md) fixed its case (`test_loose_cutoff_admits_inexact_optimum_of_large_model`).

Of 1,200 random models with such padding, 4 then ended as `cutoff` at their reported objective. [Three are fixed](../bugs/heuristic_proof_omits_margin_above_cutoff.md).

**Still open.** The fourth has a strict rule, and its reported objective gains 7e-11 of its value over the least violation (`test_cutoff_excludes_inexact_optimum_of_large_model`).
Its leaf is closed because its completion is above the cutoff. Submitting that completion did not help: `complete_at_limit` found no point.

## Limits and cost

The widened search is a heuristic, for up to 5,000 nonzeros and an estimated 0.5 s. Beyond that, a cutoff has only the cover of a proof of infeasibility.
Nearly parallel rows can make the least violation lose over 1e-5 of the objective. Those get [a penalized completion](../bugs/rounded_blend_takes_minutes.md).

Moving an incumbent took at most 7 ms in 30 s of `buildingenergy` and of `dano3_3`. Four facility models with 602 columns took 0.29 to 0.43 s instead of
0.19 to 0.30 s, and their objectives rose by up to 5e-7 of their value (single runs on a loaded machine). One blend takes 4.6 s instead of 0.4 s, because a sub-MIP
proof that pruned with the gain no longer closes it (from the code, not traced).

**Tests.** Those above, `test_own_solution_round_trip`, `test_fixed_values_change_acceptance_rule` and `test_own_solution_of_rounded_model.py`.
