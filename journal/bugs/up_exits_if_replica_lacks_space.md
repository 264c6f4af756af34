# `up` cannot start after a submit has filled its disk

**Found by** the second operator tester.

**How it showed.** The disk of `up` had the space for two to three copies of a model. The submit ended one or two replicas with "No space left on device", and the advice to
"start the replica again and remove jobs with `shunter delete`". Every later `up` then failed with that same message, so no `delete` was possible.
The same three coordinators, started one by one with `shunter coordinator`, took the `delete`.

**Promise.** R26 and R27. Version 0.3.0 has the bug too; [the fix](up_waits_silently_on_full_disk.md) covers only replicas that already hold every file of the log.

**Cause.** The space check asks each replica alone, although all share the disk. At each start, the replica that lacks the model copies it and exits, and `run_unless_node_exits` then stops the other nodes.

**Fix.**
- `up` tells its replicas how many share the disk, and the space check counts a copy for each. That submit is now refused.
- A replica does not begin to receive a file that cannot fit. During its recovery it waits 3 s for the space before it exits, and meanwhile answers the others.
- `up` goes on without a replica that exits during the start if the others answer with a quorum, as it does later. Otherwise it starts that replica again, at most twice:
  two replicas that copy a file together can both fail, although one copy fits.

**Failed attempts.** The last change alone passed about 5 of 7 runs. The copy that could not fit filled the disk for a moment, which stopped the other replicas at their next small write.
Without the wait, 2 of 6 runs failed: the replica exited 30 ms after each start, before another had got the answer that its recovery barrier needs.
The same wait in a follower broke `test_stopped_replica_counts_as_having_space`, because the follower went on to acknowledge the leader.

**Cost.** If a majority cannot start at all, `up` fails up to 24 s later.

**Tests.** Both of `test_up_exits_if_replica_lacks_space.py`.
