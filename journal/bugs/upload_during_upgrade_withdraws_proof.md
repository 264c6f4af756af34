# A submit during the upgrade's check withdraws the proof of another job

**Found by** the tester of the later upgrade fixes.

**How it showed.** 0.3.0 proved a job of a million nonzeros optimal. Its check after the upgrade takes 0.8 s, in a process of 100 MiB that counts 256 MiB as its memory, and the job stays `optimal`.
If another model of 2 million nonzeros is submitted meanwhile, the job becomes `unverified` for good, without its bound. It repeated in 3 of 3 runs.
The same verdict restarts a running job, which loses its tree. A submit that the replacement of the leader interrupts is repeated just when the new leader judges the jobs.

**Promise.** `docs/operations/operations.md`, Jobs of an earlier version: a job keeps its result unless its check "exceeds the leader's memory". Version 0.3.0 has no such check.
The commit before [the check's memory guard](upgrade_check_of_solution_blocks_all_jobs.md) passes the test. That fix rejected a timeout in wall time, because "a loaded leader would retire ordinary jobs".

**Cause.** `create_memory_guard` charges the growth of the whole process to the check, also what the upload has reserved for itself. It then asks the pool for twice that, without waiting, while the upload holds most of it.
`may_gain_from_rounding` does not tell that stop from a solution that gains, so a temporary shortage is committed as the verdict `Retire`, instead of being repeated.

**Fix.** A check that its guard has stopped is no verdict. It is repeated under a reservation of the whole pool, and only a stop of that one counts. If the pool is not free within 5 s, the job is checked again later.

**Rejected.** Reserving the whole pool for every check: each would empty the caches, and wait for every upload.

**Cost.** A check that really exceeds the memory runs twice, and large requests wait for the second one.

**Test.** The test of this name.
