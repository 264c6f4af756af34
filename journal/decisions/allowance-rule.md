# The constants of the allowance rule

The [canonical model](../../docs/user/guarantees.md#tolerances) gives a file one answer, but not necessarily the one that its author meant. The rule
was therefore written in the rational oracle of `tests/numerics` first, and measured on two sets:

- Seeds 0 to 999 of `generators/rounded.py`. Each has an unrounded twin, whose optimum is the *intended* answer. A match is within 1e-5.
- The 521 combinations of a model under 200 KB, fixings and relaxed rows that the numerical regression tests solved, against commit d1d5aa71.

| Rule | Intended answers |
|---|---:|
| d1d5aa71: 1e-6 everywhere, then strict rules. Seeds 71, 251 and 941 stall. | 956 |
| First table, with the released meaning of rows that have only integer coefficients and variables | 957 |
| And 1e-6 for an integer row with a rounded coefficient | +6 |
| And a share allowance that follows the capacity's digits | +4 |
| Chosen | 967 |

Of the 33 misses, 14 split a total by rounded coefficients and 14 are blends. The earlier solver missed 27 and 12 of those kinds.

## Integer rows

With 4.99e-7, three part-time posts of 0.333333 no longer covered one post: they miss it by exactly 1e-6. Such a row is checked in exact arithmetic, so it
can have the whole 1e-6. But `0.150001 x <= 0.15` is a strict inequality with the same violation, so a row with a number that is 1e-6 from one with
4 decimals keeps 4.99e-7. One rounded number in 50 has that form by chance. With 5 decimals in that test, 0.111111 would count as a margin.

## Shares

The first table gave an equation with the side 1 an allowance of 5e-8 if a connected number had 8 digits. It opened a fourth depot on seed 4, whose capacity is
6729.33 (11869.87 instead of 8463.26). A flat 4.99e-7 would lower the optimum of each such model by 5e-7 of its value, even where the capacity is much more precise.
So the allowance is the capacity's relative rounding error. The price is that loss for capacities of six digits, such as 6729.33, whether or not they were rounded.

## Fixed values

| Option | Result |
|---|---|
| Each fixed value may move by 5e-7 | `used = quota = 0.5` frees a flow of 1 through a coefficient of 1e6: 1 instead of 102. |
| No value moves; the rows of each fractional value get the allowance of the file's digits | By calculation, the same model gives 101.5, since its row gets 4.99e-7. So values with up to 2 decimals are exact. With 3, a rounded 0.038 would be. |
| No value moves; values with over 2 decimals give their rows an allowance | 102. But four plans that were rounded to 6 to 9 decimals become infeasible, and so does `a + b + c = 1` with three times 0.333333. |
| The same, with 1e-6 for a row of only fixed variables | Admits the thirds only. The four plans violate such rows by 1.06e-6, 7.1e-6, 3.3e-3 and 5.1e-3, through coefficients from 143 to 5,872. d1d5aa71 solved three of them by moving the values, by up to 4.9e-7. |
| Chosen: values move only in a component where a row of only fixed variables is violated | All pass. Without the exception each such job is infeasible for certain, so it changes no optimum. |

A job's own solution lies on the widened sides, up to binary64 rounding, and its file omits zeros. As a partial fixing it can be infeasible by 1e-17, so the rows of
fixed values also get that rounding error.

A model's size, an independent row or a search decide none of this.

## Answers that changed

These are all cases of `tests/numerics/cases` whose answer differs from that of d1d5aa71 by over 1e-5 of its value and 1e-4. Smaller changes are what the allowances gain: for example,
`solution_gains_from_tolerance` is now -148.124972533 instead of -148.125, and `penalty_on_data_noise_stalls_job` 379.999998002 instead of 380.

| Case | Old | New | Reason |
|---|---:|---:|---|
| `large_model_loses_tolerance` | 4115.9999936 | infeasible | Short decimals are exact |
| `cutoff_excludes_better_solution` | 16.9999964 | infeasible | The same |
| `optimal_with_suboptimal_block` | -35.0000064 | 0 | The same |
| `unfixed_model_decides_amplification_rule` and its twin with a free integer, 0 and 1 | 0 | infeasible | The same |
| `cutoff_excludes_inexact_share_plan` | 55146.37 | 55148.9 | The same |
| `chain_of_tasks_misses_strict_deadline` 5 | 119.99999 | 220 | The same; was a known issue |
| `negative_shortages_meet_infeasible_budget` | optimal | infeasible | The same; was a known issue |
| `own_rounded_solution_ignored_as_start` 0 | feasible | infeasible | 6 times 7.666667 misses 46 by 2e-6. Variant 1 tests the start with 7.6666667. |
| `fix_of_own_rounded_solution_is_infeasible`, `cutoff_at_optimum_of_rounded_batches` 0 | 226.813462 | 285.437650 | The old plan needs more than the allowances |
| `cutoff_improves_optimum_of_rounded_batches` | 1150.887717 | 1153.087671 | The same |
| `fixed_value_is_no_strict_inequality` 0 | 499.999988 | infeasible | The same: a partial fixing that needs exactly 1e-6 |
| `loose_cutoff_excludes_inexact_optimum` | 32661.817825 | infeasible | The same. With `--feasibility-tolerance 1e-6` it is 32661.817815. |
| `blend_optimum_omits_large_violation` | 1266313.98 | 1532975.84 | The same. With that option it is 1266313.97. |
| `cutoff_at_optimum_with_rounded_capacities` | 1373306109162 | 1403562508826 | The same: capacities without decimals |
| `rounded_bounds_give_false_infeasible` | 981484.39 | infeasible | The same |
| `fixed_integers_change_optimum_of_rounded_blend` | 144972.263 | 147386.843 | The same |
| `rounded_blend_takes_minutes`, `rounded_blend_optimum_varies_between_runs` | 144972.263, varying | 146028.727 | The same |
| `own_integer_values_reproduce_the_optimum` 0 | 4968248.79 | 4977741.61 | The same |
| `relax_rows_worsens_feasible_rounded_model` 2 | 64.369292 | 66.326156 | The same |
| `round_trip_of_blend` 17 | 1971935.96 | infeasible | The same |
| `round_trip_of_blend` 36 | 155.332068 | 170.131927 | The same |
| `round_trip_of_blend` 54 | 413149172.6 | 413082969.2 | The optimum uses the allowances, and the old plan had the least violation |
| `rational_completion_slows_rounded_blend` | 1315.047457 | 1309.067321 | The same |
| `cutoff_becomes_objective_of_rounded_blend` 1 | 44119.2955 | 44117.8947 | The same |
| `start_improves_optimum_of_rounded_blend` | 1850.879725 | 1682.889760 | Was a known issue |
| `start_improves_optimum_of_rounded_fixings` | 7625.456635 | 7393.247948 | Was a known issue |
| `fixing_rounded_to_short_value_is_infeasible` | infeasible | 76540.893919 | Was a known issue |
| `complete_fix_with_logic_is_infeasible`, `wide_margin_refuses_checked_fix` | infeasible | 1.500001 | Was a known issue: `check` decides |
| `rounded_optimum_below_bound_stalls_job` | 51.498647 | 51.499667 | The old value gained from rounding values of 9e10 |
| `row_forces_cancelling_values` | -8.147754 | -8.146933 | The same |

`check` now accepts the points of `closed_depot_ships` and of the two amplification cases, which violate a row by at most 5e-7, and names that row as a violation of the canonical model.

The oracle does not solve 10 further models in 30 s, so their cases assert the status and the agreement of their solves, as before. HiGHS at 1e-10 confirms nine of those optima
on the oracle's canonical model. It calls the tenth, `default_penalty_stalls_feasible_model`, infeasible; its optimum is that of d1d5aa71.
`rounded_lp_fails_without_solution` changes from 361.658108 to 360.651864.

## What the seeded comparison found

Seeds 0 to 19,999 are 161,326 solves, of which 22 failed on commit 8bba49b4. None of them was a plain solve.

| Failures | Variant | Symptom |
|---:|---|---|
| 11 | `--feasibility-tolerance` | Markov models accepted points that are infeasible only in the last digit |
| 5 | Padding | An infeasible model needed over 10 s |
| 2 | Padding and a start | A penalty of 1e9 in a cost row made rounding error worth 1e-5 |
| 2 | Relaxed rows | The oracle's own simplex cycled, until it got Bland's rule |
| 1 | Relaxed rows | A fractional constant beside 2e13 lost the objective's lattice |
| 1 | The own solution as a fixing | Seed 19731 was infeasible: a side of 1e9 does not resolve the 1e-10 of fixed values |

Testing the oracle against HiGHS at a tolerance of 1e-10 was a wrong guess: on a budget row in cents, HiGHS then reported -259 for an optimum of -478.
