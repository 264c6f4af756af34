# A restored replica rejoins with other jobs under the same log ids

**Found by** the local tester. A replica returned from an image of its time as the only member, took a submit, and then
rejoined the grown cluster as healthy. When it led, the majority's job 1 was gone. A recent disk that returned to a rolled-back cluster did the same.

**Cause.** Raft takes equal log ids for equal entries. A disk that returns to an earlier state leads the same term again, so its new
entries get the ids of the lost ones, and no check for a missing committed entry sees a difference.

**Fix.** A rollback restarts every member that the disks know. When a poll finds that no member has passed the barrier, the vote skips a random
number of terms (`terms.rs`). The members derive it from the sum of their boot ids, so they agree, and none deposes a new leader.
The barrier then refuses the diverged disk.

That alone missed a replica that keeps running. openraft takes every entry up to its commit index for equal to the leader's, and has only a debug
assertion for it, so a release build would still have joined the logs. `check_committed_entries` now compares the ids before Raft sees an append.
The skip also gives the lost entries the higher terms in half of all rollbacks. The disk that holds them then took its own log for the newest, passed the
barrier, and disturbed the majority; `committed_entries_are_not_replaced_after_all_disks_were_rolled_back` failed now and then. It now refuses if it lacks a member's committed entry.
A replica also counts as healthy only once it has matched the leader's log.

| Option | Why not |
|---|---|
| Compare the id of `BeginTerm` | openraft matches entries before the ledger sees them, and entries without a command have none |
| A skip at every start | A follower's restart would depose a healthy leader |
| Any random number | Formats 2 and 3 record an override as 2^20 terms. Skips are multiples of 2^24, so the remainder keeps that count |
| A range of 2^32 units | The term would overflow after a few hundred starts. 2^18 units last for 8 million, and two starts collide once in 262,144 |

The first version of the test waited for three healthy replicas in `status`, and failed with the fix: the leader reports a
stopped replica as healthy for a moment. It now asks `/readyz` of each.

**Test.** `test_k16_restored_replica_diverges_after_growth.py`, with both cases. **Cost.** After a start of all replicas, the previous leader no longer resumes at once, so there is an election. Terms have 13 or more digits.
