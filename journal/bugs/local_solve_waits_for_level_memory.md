# A local solve waits for ever for the memory of its next level

**Found by** the tester of the later upgrade fixes.

**How it showed.** `shunter solve --relax-rows demand` got 200,000 binaries with names of 210 bytes, under `ulimit -d` of 800 to 1,150 MiB.
It proved the first level, and then printed "cannot switch the objective level; retrying" twice a second, with the advice to "give the coordinators more memory".
It never ends, not even at its `--time-limit`, because the job's clock stops meanwhile. With 1,300 MiB it is optimal in 5 s.

**Promise.** `docs/operations/operations.md`, Sizing: a `solve` that runs out of memory exits with `failed`. Version 0.3.0 is optimal in 4 s under 1,150 MiB.
So is the commit before [the reservation of a switch](levels_exceed_coordinator_memory.md) from 1,000 MiB on, and under 800 MiB it exits with "out of memory".

**Cause.** A local solve has no limit on its requests, so nothing refuses its submit. But `reserve_task_memory` creates a reservation with the limit of a coordinator also there.
A switch requires 4 times the stored model plus twice its names, within 37.5% of `ulimit -d`: up to 16 times the model, where the solve needs about 12.
`switch_job_levels` repeats the `too_large` for ever, although the limit of the process cannot change.

**Fix.** The tasks of a local solve reserve no memory, as its requests do not. On a cluster, the leader tells the scheduler which switches wait for memory, and the clock of such a job goes on without workers. So it ends as `time_limit`, with its plan.

**Rejected.** Counting every wait for a switch: one for [disk space](level_switch_waits_on_full_disks_without_reason.md) is a pause.

**Cost.** A job whose switch waits behind large uploads uses up its time limit meanwhile.

**Tests.** The test of this name, which now requires the solve to succeed, and `test_wait_for_level_memory_ends_at_time_limit`.
