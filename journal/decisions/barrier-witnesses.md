# The barrier after membership changes

Covers `old_disk_of_grown_cluster_leads_alone`, `remove_leaves_no_quorum` and `remove_drops_member_from_cluster_file` (the operator tester),
`old_disk_from_before_growth_forms_second_cluster` and `barrier_misses_lost_majority_after_removal` (the replication tester), and
`abandoned_learner_blocks_restart` (the guards tester). Each has a test of its name in `tests/regressions`, and the kinds are in
`crates/cluster/replication/tests/cluster/membership.rs`.

| How it showed | Cause | Fix |
|---|---|---|
| After a growth, a minority of old disks formed the earlier cluster, and overwrote the new members. | The barrier took its witnesses from the disks that it had to validate. A leader answered any replica, and any log was copied. | Polling also needs an answer from the replicas in every member's `cluster.toml`. A leader answers only its members. A copy must contain the replica's last committed entry. |
| With two of three disks empty after a removal, the cluster went on without a job. | openraft removes one of four voters in a single step, which two replicas can commit. With those two empty, no disk knew of the removal. | A removal from an even number of voters goes through a joint membership. A lost majority of either set pauses. |
| After a failed `replica add`, three intact voters waited for the learner at their next restart. | Only the request promoted a learner, and nothing removed one. | Every leader promotes a learner that has the log, and removes one that answers no poll for 3 s. |
| `replica remove` stopped the cluster 0.5 s after another follower had exited. | It trusted the age of the last heartbeat. | It polls the remaining voters. A crash just after that poll cannot be excluded. |
| `replica remove` wrote a `cluster.toml` without a member. | It edited the local list. | Both commands write the cluster's list. |

## Wrong guesses

The lost majority was first blamed on `all` for `any` in `check_known_losses`. That change alone left the test failing: the removed replica had
no joint entry, because there was none.

Waiting for every listed replica would pause each full restart after a replacement whose file was not distributed. Exempting every replica that
the log shows as removed is unsound for 3 to 1 to 3 with the same ids. So a removed replica is exempt only if the file's cluster tolerates
no more lost disks than the log's: then no tolerated loss can hide a change from the log's membership.

A snapshot of format 2 or 3 records no former members, so an outdated file paused the upgrade (`upgrade_waits_for_removed_replica`, found by the operator
tester). The first fix exempted every id below the highest known one, for the whole life of such a cluster. A review found that this included a replica that is
added later under a lower id. Now only the start that reads a log of format 2 or 3 takes the lower ids of its own file for former members, and records them.
The condition on the size still applies.

A disk from before the upgrade, with a later file that listed a lower id, then still exempted that id, as the developer of that fix noted. Old disks formed the earlier
cluster without any witness. The start now infers former members only if all of these hold:

- The snapshot covers a membership change. Otherwise the log names every former member.
- The id is at least 1, as those of `init` are.
- The log's members, which must all answer, are a majority of the file. If the file is the current one, a loss then needs a majority of its replicas
  with disks from before the change. A disk of format 4 has that limit too, for an id that is added again.

`earlier_disks_wait_for_a_lower_id_that_was_added_later` and `upgrade_omits_a_former_member_only_if_a_majority_of_the_file_answers` in `stored_cluster.rs` show it.
Removing the inference would pause the upgrade for every outdated file again. Now it pauses only if half of the file's replicas or more have been removed.

The barrier cannot simply skip learners. One that alone received its promotion can campaign with a vote that its giver has forgotten.

## What cannot be fixed

If every member of an earlier membership has both a disk and a `cluster.toml` from before the growth, and no newer member reaches them, their
inputs equal those of an ordinary restart at that time. The simplest case is a machine image of replica 1 after growing from 1 to 3.

## Cost

A full restart pauses if a file lists an unreachable replica that is not exempt. The message names the file's owner. A learner that is cut off
for 3 s has to be added again. Half of the removals commit one more entry.
