# A second restore waited for running replicas

**Found by** the recovery tester.

**How it showed.** Over two disks of an earlier restore, `--restore` waited for them "to answer", and named no conflict.

**Cause.** Replicas that cannot adopt the history of the backup count as silent.

**Fix.** If the restore lacks answers while such replicas run, it reports both histories and their holders.

**Test.** `test_repeated_restore_waits_without_cause`.
