# Rounding in presolve failed a job that connects epoch times to a hard problem

**Found by** the fix of [the repeated search](epoch_leaf_repeats_search_without_presolve.md), as the case that it left open.

**How it showed.** One row connects four trains, with times in epoch seconds and a delay cost of 5,000, to a knapsack of 140 items. After its tree was searched, the job
searched the whole model again without presolve, and ended as `failed` with a bound 0.002 below its solution. Version 0.3.0 ends as `optimal`.

**Cause.** Most reductions refused an error above 1e-9, but several accepted any: removing a fixed column or a slack, shifting a side in a substitution or in probing,
tightening a coefficient, and turning a row into a bound. At 1.7e9 one rounding is 2e-7, which the cost magnifies beyond the optimality tolerance. So the reduced problem had a lower
optimum than the model, and only a search without presolve could close the difference.

**Fix.** One rule, in `crates/solver/presolve/src/error_limits.rs`: a reduction that would move a side or a bound by over 1e-9 is skipped, and so is one that would add an error of 1e-7
to the objective through a continuous column. For a row or bound of continuous columns, the limit is at most 1e-7 over their largest cost. A fixed column then stays in the problem, with equal bounds. A shift of a long side whose result is exact adds no error, so that
fixed binaries under a big-M still leave. Heuristics keep the old rule, and a restart still removes every fixed integer column.

**Measured.** In 3,200 solves of 1,600 seeded models, half of them with `--relax-rows '*=1e6'`, 37 reached the search without presolve before, and none does now.

Of 270 public models, four have a larger reduced problem: `pang`, `rentacar`, `gas11` and `snp-02-004-104`, by 1, 9, 53 and 181 columns.

**Failed attempt.** The limit of 1e-9 alone. With times of one week and the row `3 time >= 1814431`, the rounded bound times the cost of 5,000 still reached that search.

**Rejected.** Recording which dual reductions read a widened row: the taint spreads through bounds and substitutions, and the tree would still enumerate all plans within 0.002.
Skipping all of presolve for such a model: it would cost a job with `--gap` its reductions, although that never reaches the leaf. Neither was built.

**Cost.** A model with long numbers and large values or costs can keep some more rows and columns. The search without presolve remains for what small coefficients magnify.

**Tests.** `test_connected_epoch_leaf_repeats_search` and `test_cost_magnifies_rounded_bound_within_a_week`.
