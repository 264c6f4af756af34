# `replica check-stop` ignores a full disk

**Found by** the operator tester. The stop left a replica with a full disk in the only majority, and the solve paused.

**Cause.** The check saw only `is_healthy`, and no status showed a full disk.

**Fix.** The status of a replica has `is_disk_full`, which `shunter status` prints, and the check counts only replicas with free space.
`/readyz` still succeeds on a full disk, since a load balancer must pass the `delete` that frees space.

**Test.** `test_check_stop_ignores_full_disk`. **Cost.** None known.
