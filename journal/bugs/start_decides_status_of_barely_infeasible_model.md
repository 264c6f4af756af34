# A start decides the status of a model that is infeasible by 1e-30 (open)

**Found by** comparing two sentences of `docs/user/guarantees.md`: a file has one status, but a model that is infeasible by less than a rounding error can have either.

**How it showed.** With `--feasibility-tolerance 0`, the rows `a - b + gap <= 0` and `b - a <= 0` with `gap >= 1e-30` are `infeasible`. With the start 1, 1, 1e-30 the job is `failed`.
150 random systems of tight rows, with terms of some tens and one more row that contradicts their sum, were each solved with one thread, four threads and a start:

| Conflict | 3 or 8 variables | 90 variables |
|---|---|---|
| 1e-12 to 1e-16 | `infeasible` | `infeasible` |
| 1e-19 | `infeasible` | `optimal` |
| 1e-22 | `infeasible` | `optimal` with the start; without, `optimal` or no result in 3 s |
| 1e-30 | `optimal` with the start; without, `infeasible` in 11 of 12 | The same as at 1e-22 |

Without that option, these numbers get an allowance, and the models are feasible.

**Cause.** A proof of infeasibility is exact, and the test of a solution is not. It sums a row with twice the working precision, and ignores 1e-28 of its terms.
A component of over 5,000 nonzeros is accepted with 1e-7 of its rounding error.

**Tried.** Every computed violation counted, without the 1e-28, and each violated component of any size was solved in rational arithmetic unless refinement removed all violations.
The test then passed, and 11 of 11 systems of 3 or 8 variables were `infeasible` in all three solves. The three systems of 90 variables had no result in 2 s.
But nearly every rounded vertex violates an equation, so feasible LPs paid for it. Processor time for dense equations, on one thread of a debug build:

| Equations | Before | With the change |
|---|---|---|
| 90 | 0.23 s | 1.7 s |
| 150 | 0.45 s | 11 s |
| 300 | 1.7 s | `time_limit` after 20 s |

A work limit on the rational solve would only move the size from which a start decides the status.

**Not fixed.** Neither side can be moved to the other:

- An exact test needs a rational solve for each solution with a tight continuous row. Several of the dense systems of 90 variables were undecided after 3 s, and a weekly model has thousands of times as many rows.
- A proof that holds for every accepted point does not exist if a variable is unbounded, since the rounding error grows with the values. `x - y >= 1` and `x - y <= 0` would not be `infeasible`.

**Test.** The test of this name, which is expected to fail.
