# `--replace` started from an older plan than the replaced job's last

**Found by** the clients tester. The replaced job was `cancelled` at 999996, and its replacement had started from 999998.

**Cause.** The leader read the solution, prepared and replicated the new model, and only then stopped the job, which kept improving
meanwhile. With `--change-penalty` the solution is part of that model, so the ledger cannot copy it at the commit.

**Fix.** Every commit of a solution holds a lock on the leader shared. A replacement holds it exclusively from the read to its own
commit. Two alternatives were rejected: stopping the job first would leave it stopped by a submit that is then refused, and a retry
after each improvement may never end early in a search.

**Test.** `test_replacement_starts_from_outdated_plan`.

**Cost.** Solutions wait while a replacement is prepared, after its upload is parsed. A waiting one is lost when its job stops, as at a
`cancel`; no client has seen it.

## Across a change of leader

`replacement_after_lost_leadership` was found by reading that fix. A leader was paused during a submit, the next one committed a better plan,
and the first was elected again before its preparation ended. Its lock had held back only its own commits.
The history tester found `replacement_misses_abandoned_start`, which needs no election: an `update --start` whose connection closes releases
the lock while its entry goes on to commit. So the first version of the fix, which answered `no_quorum`, was wrong on a healthy cluster.

The entry now names the objective that the leader read, and the ledger applies it only if the replaced job still has that objective.
Otherwise nothing is recorded, and the leader prepares the submit again. Comparing terms on the leader was rejected: the term can
change between that test and the append.

`test_replacement_after_lost_leadership` failed in 4 of 4 runs without the fix. `crates/cluster/ledger/tests/requests.rs` has the deterministic case.
