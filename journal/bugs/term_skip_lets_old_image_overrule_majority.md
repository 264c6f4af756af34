# One start of an old image makes it overrule the majority

**Found by** the second operator tester.

**How it showed.** Replica 1 of three returned from an image of its time as the only member, and started once with the image's `cluster.toml`. It took no request.
All three then started with the current file. Replica 1 led alone and listed no job. Replicas 2 and 3, which held the acknowledged jobs, logged "this replica is not a member of the cluster; waiting for `replica add`".
Without a snapshot that command hung. After a `delete` on replica 1 it succeeded, and [erased the jobs](snapshot_hides_diverged_disk.md) on both disks.
If 2 and 3 already have a leader, replica 1 was refused (2 of 2), because the leader answered before the second poll.

**Promise.** B1, P2 and R19: only a minority has an old disk, and every file is current. Version 0.3.0 refuses replica 1, and the majority serves its jobs.

**Cause.** The lone start [skips terms](k16_restored_replica_diverges_after_growth.md), so the old log ranks as the most recent one, and its membership `{1}` counts.
`check_own_log` compares only with the members of that log, although 2 and 3 answer with committed entries that it lacks. For those two, `decide_from_polls` returns `NotMember` before any comparison.

**Fix.** A poll reports the [leaders of a log](snapshot_hides_diverged_disk.md), so any two reports can be compared (`diverged_logs.rs`).

- Replica 1 refuses a log that lacks a committed entry of a replica in its `cluster.toml`, also if that log does not list the replica.
- Replicas 2 and 3 count a log as empty that lacks both them and their committed entries, if they are a majority and its replica is one of their members. Their log cannot have continued without that replica's answer, so its disk is the old one.
  Otherwise they report the conflict instead of "not a member".

**Rejected.** Comparing with every replica that answers: a removed one with an old disk could pause the cluster. Hiding every diverged minority: a rolled-back majority would serve where it now pauses.

**Cost.** None known. **Test.** `test_term_skip_lets_old_image_overrule_majority`, which requires the majority's jobs, and no longer accepts a pause.
