# A replica continues without a task that has panicked

**Found by** reading the code, after the same fix in the coordinator.

**How it showed.** With a panic injected into the log writer, the replica stayed the leader, and no write ended. No input is known to cause such a panic.

**Cause.** Nothing joined the tasks of `Node::spawn_task`, or the main task.

**Fix.** A panic of any of them stops the replica for a restart, as one of the coordinator's tasks does.

**Cost.** None. **Test.** `panic_of_the_log_writer_restarts_the_replica`.
