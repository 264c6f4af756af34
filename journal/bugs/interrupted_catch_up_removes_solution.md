# An interrupted catch-up had removed a solution

**Found by** the recovery tester.

**How it showed.** `recover --solution` failed on a replica whose catch-up had stopped. A regression of ab9079f.

**Cause.** To [free a full disk](full_replica_keeps_deleted_jobs.md), the replica first removed every blob that the source's snapshot lacks.
That included the superseded blobs of live jobs, before their replacements had arrived.

**Fix.** The replica replays its own log, and keeps the blobs of each job whose model the source's snapshot still has.

**Test.** `test_interrupted_catch_up_removes_solution`.

**Cost.** One more replay in a catch-up that lacks blobs (not measured). A deleted job that shares its model with a live one keeps its files until after the catch-up.
