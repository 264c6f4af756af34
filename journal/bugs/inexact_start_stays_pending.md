# A start with rounded values waited for a cold LP

Covers `inexact_start_stays_pending` and `slow_start_is_dropped_when_job_stops`, which remained after
[the first fix](rounded_start_freezes_every_worker.md) of the stress tester's find.

**How it showed.** A plan with 8 decimals stayed `pending` for minutes on a covering model of 30,000 rows, and was `ignored` if the job stopped first.

**Cause.** To show that a start gains nothing from the tolerance, its continuous columns were optimized from scratch. But any exactly feasible
point with the same objective shows that.

**Fix.** Above 20,000 nonzeros, `nearest_point.rs` looks for such a point next to the start. Gradient descent removes the violations of
well-connected rows. The dual simplex method removes the rest, on an LP of the changes whose slack basis is the start. The cold solve remains
for integer values that have no exactly feasible point. The covering model has its solution after 0.4 s.

| Option | Result |
|---|---|
| 200 sweeps of projections on single rows, in place of the descent | Solved the covering model, but not three models with 25,000 to 100,000 equations within 2 s. The descent takes 600 to 750 steps on those, and the whole command 0.8 to 1.7 s |
| Split the LP into components | The covering model has one |
| Commit the start as given when its check is late | A gain from the tolerance could then prune the optimum |

Solutions with 8 decimals of `generate rail --variables 400000` and of seven other full-size formulations are accepted with `--time-limit 0`.

The leader waits up to 100 s for the check instead of 2 s, and stops it when the request is abandoned. An `update` or `resume` with a start of
up to 1 MiB keeps 2 s, since clients repeat such a request after 7 s. A later check is still left to a worker, and reported as `pending`.

**Tests.** The two tests of these names, and `crates/solver/search/tests/inexact_starts.rs`.

**Cost.** Such a start can be `repaired`, by about 1e-8 of its objective, where the cold solve would have confirmed it as `accepted`.
