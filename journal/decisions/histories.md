# Histories

Covers `old_disk_from_before_bootstrap_erases_jobs` (found in a review of the code), `old_disk_overwrites_restored_cluster`,
`override_outlives_its_start`, `returning_replica_keeps_discarded_history` and `second_restore_reuses_raft_terms` (the operator tester),
`paused_replica_keeps_old_history_after_override` (the replication tester) and `replica_add_with_used_disk_erases_jobs` (the guards tester).

## How it showed

One disk from a trial, from an earlier restore or from before an override replaced the ledger on every disk, or was spliced into it.
A replica that ran through an override kept the discarded jobs and applied the new entries on top. An override that no majority
had answered took effect at a later, ordinary start.

## Cause

Logs were compared by term and index alone. Every bootstrap starts at term 0, and every override added the same 2^20, so different entries
had equal ids, and an old history could look more recent. Only the forced replica raised the term, and only on one of its two paths.
Only a start passed the barrier, and openraft takes every index up to the commit index for matching. The file `force-recovery` was
removed when the barrier was passed, not when it was read.

## Fix

- The log file stores a `History`: the random id of its bootstrap, and for each override a random id and the last entry that it kept.
  Formats 2 and 3 get the id 0. That needs no agreement between replicas, so an interrupted upgrade changes nothing.
- Every connection names the sender's history. Raft sees only requests of its own. The leader of a descendant makes a replica restart.
- Only the forced replica decides an override. It first fences the replicas that answer, in two consecutive rounds: a running one
  restarts, and a recovering one discards its plan. Those boots, and no others, may then copy the new history without the ordinary checks.
- Polling chooses among histories by ancestry and majority (`history_selection.rs`). A replica replaces its log only with a
  continuation of it, and within one history only with a log that has its last committed entry.
- `replica add` refuses another history. Concurrent bootstraps detect each other. The start that reads the override deletes it.

The operator tester then found two faults in this fix. `sigpipe_kills_restarting_replica`: `Command::exec` resets SIGPIPE while other threads still write to
sockets, so the restart now calls `execv`. `override_waits_for_stalled_replica`: the override waited for every replica that it had restarted, and now
waits only for one that had reported a more recent log than the others hold.

## Options that were rejected

| Option | Why |
|---|---|
| A range of terms for each history, from the clock | A wrong clock would select the earlier history. |
| A descendant always wins | The operator tries a restore, puts the original disks back, and goes on. One disk of that trial would erase everything since. So a descendant needs a majority, unless it includes the other logs. |
| Siblings always pause | Under the assumption that at most a minority of the disks is old, the history on a majority is the current one. The minority is never overwritten, so a wrong assumption loses no disk. |
| An override without a fence | A replica answers the poll, commits more with a leader that the forced replica cannot reach, and then adopts the new history. That loses acknowledged writes although no disk was lost. |
| Passing the barrier again inside the running replica | The scheduler, the API's caches and the workers' connections all hold job ids of the old history. `exec` drops them all, and keeps the process id. |

## What cannot be fixed

A majority that is rolled back together within one history (K14) gives the barrier the same reports as a correct execution in which the
later writes never happened, and that execution has to continue. So no protocol can tell them apart. If one intact disk is polled,
it wins; if it returns later, it now refuses to be overwritten. Two overrides of format 3 from one backup cannot be separated afterwards.

## Tests

The tests of these names in `tests/regressions`, and `crates/cluster/replication/tests/cluster/histories.rs`.

`committed_entries_are_not_replaced_after_all_disks_were_rolled_back` failed in 14 of 240 runs on loaded cores. An admission on the returning disk made a running replica
ask for a restart, which a real process performs and the test did not. It does now.

`barrier_model/cluster_changes.rs` checks the product's decision with bootstraps, overrides, restores, membership changes and a backup that returns at any time.
With histories, or the members of `cluster.toml`, left out of the reports, it finds a lost commit. The simulator's scenario `history` does the same on the
real code: without histories 61 of 150 seeds failed, and without the configured members 11 of 150.

`stored_cluster.rs` upgrades three replicas of formats 2 and 3, one of which missed an override, with every subset of the directories already rewritten.

The scenario found three faults in the first version of this fix, all of progress. Repeated bootstraps fenced the recovering replicas for ever, so a poll now comes first.
Five concurrent bootstraps kept backing off from each other, so the lowest id now keeps its lock. After an interrupted second override, the majority was split
between a history and its child, and paused against a sibling; both parts now count.

## Cost

An override restarts the replicas that were running, and takes two more poll rounds. A disk of an unrelated history has to be emptied by
the operator. Commits carry nothing more.
