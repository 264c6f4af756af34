# A snapshot hides that a log lacks a committed entry

**Found by** the second operator tester.

**How it showed.** All disks of three replicas were rolled back, and the cluster took other jobs and one `delete`. The only disk with the lost job then returned.
It joined without a message, and its job was erased. Without the `delete`, it refuses to join. A large job causes such a snapshot within minutes.

**Promise.** R19. docs/operations/replication.md says that the refusal "applies also after they have committed as many again". Version 0.3.0 has the bug too; [the fix](k16_restored_replica_diverges_after_growth.md) is incomplete.

**Cause.** `covers_log_id` takes a snapshot with a higher term and index to include every earlier log id. A snapshot does not record the terms of its entries, so the skipped terms cannot be compared.
`check_own_log` and `check_committed_entries` use the same test. The ledger's `CommitLog` does keep the term ids through a snapshot.

**Fix.** A snapshot records the first log id of each of its last 1,024 leaders (`term_starts.rs`), so it shows which entry it has at an index. All three checks use that.
A running replica also compares a snapshot that the leader sends with its own committed entry, which it did not do at all.

**Rejected.** The ledger's `CommitLog`: the barrier would have to replay both logs, and entries without a command are not in it.

**Limit.** 0.3.0 refuses the new field, so only snapshots from cluster version 5 on have it. For the entries that only an earlier snapshot covered, the comparison by order remains.

**Cost.** Up to 20 bytes for each leader in a snapshot's description and in a poll.

**Tests.** `test_snapshot_hides_diverged_disk`; `running_replica_refuses_a_snapshot_without_its_committed_entry`.
