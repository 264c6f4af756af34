# A slow worker kept the root while healthy workers had no node

**Found by** the proofs tester. After a healthy worker was restarted during the root, a worker with 2% of a core held the root leaf,
and the job had 0 nodes after 35 s.

**Cause.** Any departure of a racer closed the race. Backups follow an overdue release request, which a racer, or a worker without a
solved relaxation, never gets. The same held for 32 slow racers, and for a job without a race.

**Fix.** Only a crash or failure after the root relaxation closes the race. In every case, a root that no holder has branched on
goes to a further worker with a solved relaxation after 2 s, and then at doubling intervals.

**Tests.** `test_slow_worker_keeps_root_after_other_restarts.py`, `worker_with_a_solved_relaxation_gets_the_root_from_slow_holders`.

The first test waited only for a node, so it took a job that ended as `optimal` with 0 nodes for a hang. Its replacement also accepts that status, with the
same model, faults and limits. It still fails on 6533434, where the job stays `running` with 0 nodes.

**Cost.** None measured.
