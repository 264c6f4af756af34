# The override of an old image leads beside a leader with a quorum

**Found by** the tester of the replication fixes.

**How it showed.** Replica 1 returned from an image of before the growth, and [led alone once](term_skip_lets_old_image_overrule_majority.md) while 2 and 3 were paused.
With the current `cluster.toml` it refused to join, and logged that a majority was rolled back. After `recover --force` it began a history of its own, although 2 and 3 had a leader and answered its polls.
The cluster then had two leaders. `shunter jobs` listed no job, also for a user with the commit mark of the acknowledged one, since that mark is from before an override.
After their next start, 2 and 3 were "not a member", and only the empty cluster answered. Their disks keep the job. It repeated in 5 of 5 runs.

**Promise.** R9 and B1: "If a leader with a quorum answers, the replica joins it instead", and only what unreachable replicas hold is lost. Version 0.3.0 passes the test.

**Cause.** The skipped terms make the image's log the most recent one, so the participants of the override are its members, `{1}`. `decide_override` looks for a leader only among them.
`check_configured_logs`, which refuses this log at a plain start, skips each plan with `fenced_boot_ids`.

**Fix.** The override looks for a leader and for a diverged log also among the replicas of its `cluster.toml` that answer, before it stops anyone.

**Rejected.** Extending `check_configured_logs`: it runs after the fencing, which would have stopped the other members of the image.

**Cost.** A listed replica with a diverged log has to be stopped or emptied first, as for a plain start. **Test.** The test of this name.
