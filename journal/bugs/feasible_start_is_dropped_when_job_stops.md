# Starts that were dropped, or had a false outcome

| Bug | Found by | How it showed |
|---|---|---|
| `feasible_start_is_dropped_when_job_stops` | The history tester | `update --gap 0.5 --start best.sol` exited with 0, and the job ended with its worse solution |
| `repeated_start_shows_outcome_of_another` | The history tester | A start that was given again showed the outcome of the one between |
| `start_beyond_cutoff_shown_as_accepted` | The guards tester | A start that `--cutoff` excludes was `accepted`, and the job had no solution |

**Cause.** A change, the solution of its start and the start's outcome were three log entries. The first could end the job, the
errors of the others were only logged, and the outcome ignored most of the ledger's replies. A known start kept its index, while the
status shows the last one.

**Fix.** The leader verifies the start first. One entry has the change and the solution, and the ledger commits the solution before
it tests the limits. The ledger also sets the outcome, since only it knows the cutoff and the bound at that entry. A repeated start
moves to the end; the first one is copied instead, because the report compares the solution with it. A start that a worker has
completed is `ignored` if the cutoff left the job without a solution.

**Tests.** The three of `tests/regressions` with these names, and `crates/cluster/ledger/tests/requests.rs`.

**Cost.** The check of a start, up to 2 s, now precedes the change. It is also done for a change that is then refused.
