# A credential rotation stopped workers for good under systemd

**Found by** the operator tester.

**How it showed.** A worker that restarted with new credentials before the coordinators exited with 2, and its unit did not restart it.

**Cause.** The unit took exit code 2 for an error of the worker's own configuration.

**Fix.** The units [always restart](../decisions/deployment-files.md).

**Tests.** `test_rotation_stops_worker_for_good`, which applies the unit's restart policy without systemd.
