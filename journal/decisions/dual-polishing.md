# The lag of the first-order bound

**Problem.** On 1,000 cores the certified bound of `consist` was 0.9 to 1.3% below the primal objective of its LP, and stood still for two rounds. The dual
objective of the last iterate was as low as 0.7 million, for an LP value of 9.9 million. On rail03 the bound stayed at -1,450 for 15 s, and later rounds lost it again.

**Decision.** Each round ends with 200 to 600 iterations at a far lower primal weight, whose duals are certified and whose iterate is then discarded.
The primal weight is damped once the rounds have settled.

The tables replay recorded rounds with fixed iteration counts, so they do not depend on the machine.

## The Lagrangian shows where the error is

`c x + y (b - A x)` has an error that is the product of the primal and the dual one. On `consist` with 50,000 variables, after new cuts:

| Iterations | Primal objective | Lagrangian | Certified bound |
|---:|---:|---:|---:|
| 500 | 1,687,260 | 1,684,360 | |
| 900 | 1,686,866 | 1,684,352 | 1,679,568 |
| 2,000 | 1,686,885 | 1,684,466 | 1,680,326 |

So the LP value is known after 500 iterations, and the next 1,500 neither reach it with the bound nor with the primal objective. Balanced step sizes keep
converting the primal error into dual error, to which the bound is linear. As the primal weight goes to 0, an epoch becomes a proximal step on the dual function.

## Polishing

The same model, round 11 after 1,000 iterations, with a bound of 1,684,416:

| 500 further iterations at a fixed weight of | 1 times | 0.3 | 0.1 | 0.03 |
|---|---:|---:|---:|---:|
| Bound | 1,685,145 | 1,686,430 | 1,686,785 | 1,686,934 |

Stages of 100 iterations that each divide the weight by 10 were chosen, because they also recover from a weight that is 1,000 times too high. They end when one gains under 0.01%.
With six stages:

| Model, last replayed round | Before | After |
|---|---:|---:|
| `consist` | 1,684,049 | 1,687,042 |
| `rail` | 1,185,746 | 1,185,900 |
| bab6 | -289,949 | -289,286 |

Full-size `consist` is now within 0.02 to 0.04% of its Lagrangian from the third round on. Continuing from the polished iterate cost 0.01% of the next polished bound, and its
primal values are worse for the separation, so the iterate is restored.

## The runaway of the primal weight

In a slow mode of the linear dynamics, the duals move in proportion to the primal error, and the reverse. So a short epoch measures the inverse of the ratio that the weight should have,
and a full correction feeds back. On rail03 the weight went from 2 to 2,570 within round 10, the Lagrangian overshot by 2.6%, and three rounds gained nothing.

Polished bounds after replaying four rounds of rail03 from -893.5, and nine of rail01 from its LP:

| Weight update | rail03 | rail01 |
|---|---:|---:|
| In full (before) | -888.84 | -70.70 |
| Power 0.3 | -888.33 | -70.89, and 1 round behind in rounds 3 to 6 |
| Power 0.12 | | -75.30 |
| Fixed | -887.98 | |
| At most twice the ratio of the distances since the round began | -888.87 | |
| At most three times the weight at the round's start | -889.08 | |

rail01 gains 3 to 6% a round, and its duals really have to travel. So the power is 0.2 only after a round that changed under 1.5%. The next run of rail03 kept its weight between 2.8 and 10 for
13 rounds, and reached -880.4 with 610 core-seconds of separation after round 8. Before, that took 1,230. That run also had the cuts of [overlapping-divisions.md](overlapping-divisions.md).

A converged cold solve can end with a weight of 10,000 to 200,000, where the next rounds need 100. The second round therefore starts at no more than the ratio of the norms of the duals and the
primal values. On `consist` its bound was 1,635,510, against 1,566,267 in a cluster run that had kept such a weight.

## What failed

- **Wrong guess:** that the first 12,000 iterations of rail03 are the same instability. With a fixed weight of 30 or 200 they are no faster: after 6,000 the polished bound is -1,167 or -983, for an LP value of -921.
  Flow leaks along paths of thousands of arcs, at 0.001 a row. The first round now continues while its error is above 4%, because cuts for such a point were useless.
- Redundant sums of equations as a coarse level, by heavy-edge matching: 464 rows saved about a quarter of those iterations, and took 1.3 s to find. The networks are thick, and few arcs cancel.
- Lowering the weight when the dual complementarity exceeds the primal one: within 0.1% on `consist`, and no help on rail03, where both grow together.
- A faster kernel. It takes 53% of the LP's time, with gathers of 4-byte entries in single precision, and the working set keeps 67 to 85% of the columns and rows of `consist`.
  Dropping more cuts (half instead of a quarter of those with small duals) saved 4% of the nonzeros and lost 1% of the gain. Dropping the short, nearly tight ones saved 13% and lost 13%.
