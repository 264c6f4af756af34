# After `sudo shunter recover`, the replica could not start

**Found by** the operator tester.

**How it showed.** The service user got `force-recovery: Permission denied` at each start.

**Cause.** The file had mode 0600 and root as its owner. Since `--restore` exists, a start reads it.

**Fix.** Each new file in a data directory gets the owner of that directory, if the process may set it.

**Tests.** `test_recover_as_root_blocks_start`, which is skipped without root.
