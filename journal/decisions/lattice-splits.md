# Choosing split disjunctions

**Problem.** Lift-and-project cuts gave most of the late gain on every formulation, but split only on single columns and on
sums within one or two rows. Nine in ten of their LPs ended without a cut.

**Decision.** Reduce the integer lattice of a window in a metric that models the width of the relaxation, and split on the
thin vectors with a fractional value. It replaces the rules for sums (commit `11ac050`).

## One pass

Gain of the LP bound from one pass with windows of 160 rows, at 5,000 variables. The points come from 10 to 100 s of the
former rounds, which favours any new kind of split.

| Splits | `consist` | Seconds | `hiring` | Seconds |
|---|---:|---:|---:|---:|
| Columns and sums | 4.5 | 0.8 | 10.1 | 0.2 |
| Columns, ranked by the width model | 6.1 | 2.7 | 16.0 | 0.6 |
| Reduced vectors, ranked | 16.0 | 2.3 | 28.6 | 0.3 |
| Sums of up to 6 reduced vectors that maximize the score | 4.5 | 3.0, stopped | 6.9 | 0.9 |

**Wrong guess:** that a higher score is better. The true width is a 1-norm, and the model a 2-norm, so a search on the score
finds long vectors that only look thin.

## Whole runs

Bounds at 5,000 variables after 25 s on one thread, before regions had their own loops:

| Splits | `consist` | `refueling` | `outsourcing` | `rail` |
|---|---:|---:|---:|---:|
| Columns and sums | 243,316 | 371,540 | 367,328 | 120,611 |
| Columns, ranked | 243,354 | 371,682 | 367,382 | 120,628 |
| Reduced vectors in half of the windows | 243,652 | 371,621 | 367,474 | 120,586 |
| Reduced vectors | 243,647 | 371,704 | 367,464 | 120,629 |
| - the square root of the distance as the variance (chosen) | 243,805 | 371,581 | 367,523 | 120,633 |

A doubling of the time gains about 200 on `outsourcing`, so that is what the lattice is worth. A tenth of the row slack,
one sweep instead of three, and a third of the candidates were all within the noise.

The reduction ignores the values. It replaced one of three exclusive switches by their sum, which is integral, and so lost a
cut that a test requires. Single columns therefore remain candidates; we did not time that change by itself.

## Larger windows

The time follows the measured gains. In round 13 of full-size `outsourcing` on 160 cores:

| Rows of a window | 24 | 64 | 160 | 400 | 800 |
|---|---:|---:|---:|---:|---:|
| Gain per second | 6.5 | 16.4 | 15.5 | 5.2 | 0 |

Without the two largest sizes, four formulations at 5,000 variables were within the noise. They stay for long runs.
