# A level switch deadlocks with the upgrade of its job

**Found by** the levels tester.

**How it showed.** A local solve of 0.3.0 was killed between two levels. The new version printed nothing and never ended, at each of 5 starts.
On a single replica, a `--relax-rows` job whose `--deadline` came near during the upgrade made `status JOB`, `jobs` and `cancel JOB` time out. A later deadline did not.

**Promise.** A running job of 0.3.0 restarts its search under its own id. Version 0.3.0 has no such check.

**Cause.** `update_level` holds the job's solution lock, and calls `read_record`. That read raises the cluster version of a single replica, and checks the job first.
`upgrade_job` then waits for the same lock, and holds `conversion_lock`, so no other stored job is checked either. With several replicas, the switch has to fall between the rise and the job's check; that was not reproduced.

`create_job` with `replace` has the same order. Over HTTP, as the first request to a single replica, it hung until the client disconnected (3 of 3).

**Fix.** `upgrade_job` waits a second for the lock, and otherwise goes on without it. The ledger ignores a restart whose plan is outdated, so the lock only keeps
a job that improves often from repeating its check. Checking the job before each lock would not do: the version can rise in between.

**Test.** `test_upgrade_deadlocks_level_switch`. **Cost.** Up to a second, once for such a job.
