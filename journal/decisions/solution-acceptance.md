# The model alone decides which solutions are accepted

| Name | Found by | How it showed |
|---|---|---|
| `strict_inequality_undone` | The tester of known issues | `share <= 0.15` and `share >= 0.150001` both held in the optimum |
| `cutoff_excludes_better_solution` | The same | `--cutoff 1000` gave no solution for an optimum of 17 |
| `optimal_with_suboptimal_block` | The same | An `optimal` solution had a suboptimal independent block |
| `start_keeps_tolerance_gain` | The same | A start kept a gain of 3.6 from violations of 9e-10 |
| `solution_gains_from_tolerance` | The same | A solution passed the exact optimum by 2e-6 |
| `rounded_rows_wrong_optimum` | The tasks tester | `optimal` 1 above a point that `check` accepts, on two threads |
| `block_bound_passes_rounded_point` | The proofs tester | The block bound passed such a point |
| `big_m_solution_violates_row` | The proofs tester | With a big-M of 1e12, a row was violated by 5e-5, and `--fix` was infeasible |

## Cause

The set of accepted points changed during a job. A strict inequality was enforced only once there was an incumbent. Bounds covered
less of the tolerance under any finite threshold, and the first-order and block bounds covered none. A point below such a bound was
refused, and the engines closed its leaf on that refusal.

## Fix

- `StrictRule` follows from the model, row by row. `solve`, starts and `check` share it. Its exact rows are multiplied by 1,000 before presolve,
  so that no dual reduction keeps only refused points.
- The bound of an open node has one cover, with or without an incumbent or a cutoff. The first-order root and the block bound apply it.
- A refusal closes nothing. Only `solve_leaf` decides such a leaf, in rational arithmetic, and it leaves the leaf open if the
  refused point may be the only one or may stand for others that presolve dropped.
- An interrupted re-solve confirms nothing. A violation is negligible only if it is also worth little at the largest cost.
- The verifier and the residual LP use the decimal value of each side and coefficient. Large integer terms no longer widen a row.

| Option | Result |
|---|---|
| Give the tolerance only to rows with rounded numbers, in every model | Not built. `infeasible` would no longer cover half the tolerance. |
| Use the wide cover for pruning too | Not built. A node that ties with the incumbent would never close. |
| Subtract the cover inside the Lagrangian constant term | Not built, for the same reason. It is subtracted when the bound is reported, unless the bound closes the root. |

A side that is 1e-6 from a short number by chance makes its row strict. That refused the planted point of 5 of 20,000 planted
models; each needed the tolerance.

The first version left every refused leaf open that presolve considered exactly feasible. Planted seed 9167 then ended as `failed`, because
presolve widens rows with sides of 1e11. That caution now applies to a point below the bound, and to leaves without continuous columns.

The seeded test then found `infeasible` under a distant cutoff once more, in 1 of 6,000 models. On an LP that only the tolerance makes feasible,
the dual simplex method passes any limit on its way to a ray, and it stopped there. Only an optimal basis now prunes without the cover.

The first version presolved a strict model without dual reductions. The exact tester showed that one unrelated bound of 1e-6 then kept a colouring
model from ending that had taken 0.1 s (`epsilon_bound_stalls_unrelated_model`).

The same tester undid a margin with a big-M of 1e9 (`strict_inequality_with_long_side_undone`). Margins are now recognized up to 4e9. For one beside
a number with 4 or 5 decimal places, see [margins.md](margins.md).

A correction that stays inaccurate is repeated in rational arithmetic, up to 100 continuous columns. Nearly parallel rows had kept a gain of 0.03.

With one cover for the whole job, each penalty of 1e6 lowered every bound by 1, so `--gap` no longer ended `vpm1` under `--relax-rows`
(`relaxed_rows_never_reach_gap`, the exact tester). No point needs the tolerance of such a column's bound, and the cover now omits it. Exempting only
pairs of opposite slacks left 5 of them. That test's own model had a second cause: the dense engine, whose single precision lost the other costs
beside the penalties. Such models now go to the general engine.

Taking every side of up to 15 digits as exact refused a point that is exactly feasible for -448568260140.06896, which has the same `f64` as
-448568260140.069. Large sides with over 13 digits keep their rounding error.

## Cost

A start with any violation whose re-solve [takes too long](../bugs/inexact_start_stays_pending.md) is `pending` until a worker has solved it again.

## Tests

The tests of these names in `tests/regressions`, and `crates/solver/search/tests/tolerance_rule`.
