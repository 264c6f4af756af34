# Forbidden deletes use up the space reserve

**Found by** the operator tester. On full disks, a submitter's 2,450 refused deletes stopped the replicas, and the admin's `delete` got `no_quorum`.

**Cause.** The limit of the log exempted a `delete` or `cancel` by the job's status alone, and every revocation. The ledger refused them only after they were logged.

**Fix.** A request is exempt only if it will take effect: its author is authorized, its id has no result yet, and a revoked token is still valid.

**Test.** `test_forbidden_deletes_exhaust_space_reserve.py`, with each of those requests. **Cost.** None known.
