# `--time-limit` omitted the preparation and counted a stalled disk; a factorization ignored the stop

**Found by** the developers of the storage, request and progress fixes, from the code.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| The LPs of a default penalty were not running time | They run in the leader before the job exists | The submit carries their time, and the job begins with it. A resumed local solve [reuses the penalty](../bugs/resumed_solve_loses_time_limit.md) | `test_time_limit_omits_preparation` |
| The first 10 s of a stalled disk were running time | The clock ran until the replica was marked as stalled | It stops 2 s after its last reading was committed. Readings are proposed every second | `time_limit_does_not_run_while_nothing_commits` |
| One LU factorization could not be interrupted | Most of its callers have no stop signal | Each thread of a pool registers the pool's end. A factorization then replaces its remaining columns by logicals, as it does for a singular basis | `stopped_factorization_ends_at_the_next_pivot` |

**Limits.** A preemption still waits for a factorization, because the task would lose its basis.

**Cost.** On disks that take over 2 s for a commit, the running time is slower than the wall clock. Not measured.
