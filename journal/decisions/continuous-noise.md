# Noise in continuous columns made the search refuse its own moves

## Problem

A new log line compared the gain that attempts find with the gain that is merged. It was meant for clusters, but on one thread, where nothing
can conflict, `hiring` lost 27% and `outsourcing` 61%. Cycle cancelling lost 94 and 87%, and found the same move again and again.
Both formulations have continuous flows.

A sub-MIP widened each row with a fractional number by 1e-9, beyond the violation that its start already had. The simplex method ends on such a side,
so flows became 1 + 1e-9. That made their other rows fractional, and the noise spread and grew. A move was then refused for a bound that it missed by
3e-9, or for a row that collected the noise of many. After 130 s, the points of both models violated a row by 1.03e-7 to 1.06e-7, so another process
would have refused them as infeasible.

In a job, the completion of each submitted point cleans the combiner's lineage. Challengers and nested searches have no such step.

## Options

The example `improve_cluster` on one thread, 50,000 variables, from a poor dive. It has no completion, so it overstates the effect on a job. One run each.

| Design | `outsourcing`: gap at about 30 s; 130 s | Lost | `hiring` | Lost |
|---|---|---:|---|---:|
| Before | 6.78; 6.25% | Not logged | 3.00; 2.80% | Not logged |
| Only 1e-11 beyond the start's violation, and no move may cross the tolerance | 7.27; 6.56% | 61% | 2.54; 2.44% | 27% |
| **And values snapped to a grid, and bounds clamped** | 5.65% | 0% | 2.69% | 0% |

- **Wrong guess:** that slowing the growth would do. It keeps points feasible, and may have raised the share that is refused.
- The gap of `hiring` is within the noise of single runs. Its loss is mostly repeats of a few moves.
- The grid is 1/30,000, for four decimals, thirds and minutes. A value that is near it by chance is restored if one of its rows gets worse, and so on
  through their columns. So a model with arbitrary real data keeps its noise, and has only the second row of the table.
- Not widening the rows was not tried: the exact presolve would find a network whose sides differ by rounding error infeasible.
- Gains below 1e-11 of the objective are now ignored. On three workers, dives had sent moves that gained 1e-6 to 1e-5.
