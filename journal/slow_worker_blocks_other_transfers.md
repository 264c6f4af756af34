# A worker with a slow link keeps other jobs from their models (open)

**Found by** the tester of the service and client fixes.

**How it showed.** A worker uploaded a presolved model of 30 MB at 400 kB/s to a coordinator that counts 256 MiB. The healthy worker of another job could not fetch its model of 12 MB meanwhile.
That job takes under a second, but ended as `time_limit` without a solution or a `waiting_reason`. It is new with commit e5ce037c, so 0.3.0 solves it.

**Promise.** B4: no worker sits idle. docs/operations.md says that transfers wait for each other, but not that one slow link can use up the time limit of other jobs.

**Cause.** `receive_blob` and `serve_blob` in `served_blobs.rs` keep their permit for the whole transfer, which needs only 256 KiB in 10 s. An upload takes twice its size, so one above an eighth of the memory takes the whole budget.

**Test.** `test_slow_worker_blocks_other_transfers`, which is expected to fail.
