# Scenarios, the log and explanations

## A stale start

`--start-job` was read at the submit. A relaxed scenario that waited behind its base then started from an early plan, and ended $43,000 worse than the base, which is impossible for the optima.
Two changes address it. The leader reads the solution again when the job starts, and `compare` calls a difference proven only if one job's solution passes the other's bound.

Holding every job with a `--start-job` until that second read would leave its worker idle for the check of a start, which can take 100 s. So only `--after` holds a job.
`--change-penalty` builds the start into the model, so it cannot be read again, and is refused with `--after`.

## The solver log

| Option | Result |
|---|---|
| The leader's memory | Lost at each failover, and a finished local solve has none. |
| Workers' `tracing` output | One process serves many jobs, and 1,000 workers log the same root. |
| **Bounded lines in the ledger** | They are proposed just before the job's next tick or checkpoint, so they share its sync. |

A line has a text and a separate objective value, since only `api` knows the sense of the model. One worker is heard on each topic.
The method of a solution is a thread-local name, which needed no new argument in the functions that submit solutions. For merged moves it names the merging task, not each contributor.

## Stalls

A gain closes a hundredth of the difference between objective and bound. "No new incumbent" would stop a job whose bound is closing the gap, and "any change" never stops a large model,
whose objective moves by a few dollars every second. The threshold has not been tuned on recorded runs.

## Duals

The stored root duals belong to the presolved model with cuts, and presolve has no dual postsolve. `duals` therefore solves the user's model again, on the leader, within a time limit.
That is exact for fixed models and small relaxations. On a rail model of 20,000 variables, the fixed model takes 0.05 s. Its relaxation is unfinished after 6 s,
with an estimate of 413,935 where the root LP has 472,517. Large relaxations need a worker's threads, as a child job.

## The pool

The pool keeps earlier incumbents, so it needs no message and does not change the cutoff. Replacing a pooled solution by a better one nearby would be the usual rule,
but the incumbent moves in small steps, so that rule keeps one solution. A solution near a pooled one is skipped instead, and a read adds the best one and filters by distance again.
It does not search for alternatives: after 8 s on that rail model, it had one solution.
