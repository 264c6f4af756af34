# A refuted job reported its objective as its bound

**Found by** the leads tester.

**How it showed.** A solution of cost 2 beat a false bound, so the job failed. It then showed the bound 2 and the gap 0, and `compare` proved the wrong order with it.

**Cause.** A reported bound is lowered to the objective, which hides a rounding error, and also hid the refutation.

**Fix.** The status, its current level, the history, the metrics, the audit export and an earlier result have no bound once a solution refutes it. `compare` reads the status.

**Wrong guess.** The first fix omitted every bound that passes the solution. A rounded objective constant can cause that in an `optimal` job, so the job must also have failed.

**Cost.** None.

**Test.** `refuted_bound_is_reported_nowhere` in `crates/interface/api`. It sets the record directly, since no correct worker produces one.

**The original script** no longer reaches its check. Its mock worker offers only protocol version 4, and [a cluster of version 5 refuses that](../decisions/ledger-rules.md#workers-of-030). With the version 5 in its greeting, it holds.
The unit test was weaker than the script: it had no repeated submit and no `compare`. `test_refuted_job_reports_objective_as_bound.py` has both, on real processes.
