# A snapshot hides that a log lacks a committed entry (open)

**Found by** the second operator tester.

**How it showed.** All disks of three replicas were rolled back, and the cluster took other jobs and one `delete`. The only disk with the lost job then returned.
It joined without a message, and its job was erased. Without the `delete`, it refuses to join. A large job causes such a snapshot within minutes.

**Promise.** R19. docs/replication.md says that the refusal "applies also after they have committed as many again". Version 0.3.0 has the bug too; [the fix](k16_restored_replica_diverges_after_growth.md) is incomplete.

**Cause.** `covers_log_id` takes a snapshot with a higher term and index to include every earlier log id. A snapshot does not record the terms of its entries, so the skipped terms cannot be compared.
`check_own_log` and `check_committed_entries` use the same test. The ledger's `CommitLog` does keep the term ids through a snapshot.

**Test.** `test_snapshot_hides_diverged_disk`, which is expected to fail.
