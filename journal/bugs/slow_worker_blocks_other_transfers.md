# A worker with a slow link keeps other jobs from their models

**Found by** the tester of the service and client fixes.

**How it showed.** A worker uploaded a presolved model of 30 MB at 400 kB/s to a coordinator that counts 256 MiB. The healthy worker of another job could not fetch its model of 12 MB meanwhile.
That job takes under a second, but ended as `time_limit` without a solution or a `waiting_reason`. It is new with commit e5ce037c, so 0.3.0 solves it.

**Promise.** B4: no worker sits idle. docs/operations/operations.md says that transfers wait for each other, but not that one slow link can use up the time limit of other jobs.

**Cause.** `receive_blob` and `serve_blob` in `served_blobs.rs` keep their permit for the whole transfer, which needs only 256 KiB in 10 s. An upload takes twice its size, so one above an eighth of the memory takes the whole budget.

**Fix.** Short and long transfers have half of the budget each. After 4 s a transfer moves to the long ones. If they have no room and another transfer waits, it is closed, and its worker repeats it.

**Rejected.** Releasing the permit of a long transfer: several slow workers would end the coordinator again. Charging the bytes as they arrive: two half-received uploads can wait for each other.

**Cost.** Each half admits one transfer of any size, so two that exceed it can overlap. A transfer that needs over 4 s itself can still wait for a slow one.

**Tests.** `test_slow_worker_blocks_other_transfers`, and the one in `transfer_budget.rs`.
