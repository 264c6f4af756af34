# `--replace` started from an older plan than the replaced job's last

**Found by** the clients tester. The replaced job was `cancelled` at 999996, and its replacement had started from 999998.

**Cause.** The leader read the solution, prepared and replicated the new model, and only then stopped the job, which kept improving
meanwhile. With `--change-penalty` the solution is part of that model, so the ledger cannot copy it at the commit.

**Fix.** Every commit of a solution holds a lock on the leader shared. A replacement holds it exclusively from the read to its own
commit. Two alternatives were rejected: stopping the job first would leave it stopped by a submit that is then refused, and a retry
after each improvement may never end early in a search.

**Test.** `test_replacement_starts_from_outdated_plan`.

**Cost.** Solutions wait while a replacement is prepared, after its upload is parsed. A waiting one is lost when its job stops, as at a
`cancel`; no client has seen it. The lock does not outlive a change of leader, so a replica that loses and regains the lead within one
submit can still start from an older solution.
