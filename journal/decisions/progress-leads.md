# Suspected stalls and lost trees

Testers read these from the code, or saw them once. All runs are of a debug build on shared cores.

## Fixed

| Lead | What was found | Fix | Test |
|---|---|---|---|
| An unbounded model of 52,000 rows had no root LP after 80 s. The weights of `weigh_gains` were suspected | Reproduced: `time_limit` after 150 s, with ever better solutions. With an easy LP, the same model ends in 1.4 s. The simplex method finds a ray only after a feasible point | A large model first solves the LP of its rays, for at most 2e9 estimated cycles, and checks the result exactly | `test_large_unbounded_model_never_ends` |
| A checkpoint over 48 MiB is retried for ever | From the code: a worker can hold 4 million leaves, and one cutoff can close them all, at over 25 bytes each. The leader would restart its scheduler, and get the same checkpoint again. Not reproduced: a run reached only 24,000 open nodes | A checkpoint has at most 65,536 nodes, and the rest follows at once. That also bounds a registration and the send buffer's share of checkpoints | `limited_checkpoints_commit_a_large_subtree_and_many_closed_leaves_in_parts` |
| The proof of an infeasible block restarts for ever | Reproduced | [Its own entry](../bugs/block_without_solution_starves_proofs.md) | |
| A large registration or solution on a slow link is retried for ever | Reproduced for a solution | [Its own entry](../bugs/slow_uplink_never_commits_solution.md) | |

With the checkpoint limit set to 8 nodes, the simulator, the end-to-end tests and 21 of 22 emulated clusters passed. The other one had the right status,
and counted 133 of 588,799 nodes twice, which was not traced. The cost of both fixes was not measured.

## Not reproduced

| Lead | What was tried |
|---|---|
| The window tree replaces a general tree after a `resume` | Pausing a worker for 92 s makes the window tree due at once. On 60,000 rows it ran, and the general tree replaced it once. After `cancel`, `resume` and another pause, no window root was built and the open nodes stayed. [The earlier fix](../bugs/resume_discards_tree.md) covers this |
| The window tree was never run to a known optimum | Three `banded` models of 44,000 columns reached theirs, with 0, 12 and 27 window nodes. None of them switched to the general tree |
| An infeasible block is capped at `objective_limit` | Eight runs with 80 to 401 regions all ended as `infeasible`. From the code, the cap remains possible if the block is refuted only under the root's cuts. The NaN gains are differences of infinite values, and change no step |
| The first 32 racers are all slow; `--count` has no race | [Fixed earlier](../bugs/slow_worker_keeps_root_after_other_restarts.md), with a test of both |
| The send buffer grows, and a slow worker keeps a role | `rail` with 60,000 variables and two workers, for 90 s. At 100 kB/s for each connection of the larger worker, it never reconnected. At 15 kB/s it did 9 times. Its memory did not grow, and bound and solution improved throughout. Task messages still have no limit in that buffer, and these runs predate the fix for slow links |
| 20 joined regions stall above their optimum | Six seeds reached their known optimum in 3 to 30 s. A tester's model of 726 rows kept a gap of 0.008 for 60 s, at 2,000 nodes a second: a weak bound, and no stall of the search |

## Slow, but no stall

| Lead | What was found |
|---|---|
| A model of 25,600 rows stays in the window tree although its basis is affordable | With 3 threads its simplex tree started within 25 s. With 2, the root shares its thread with the other tasks, and the tree started after 205 s. The bound after 240 s was 84,891 on 2 threads and 84,882 on 3, with a solution of 84,919, so the shares were not changed |
| The model of 726 rows | It keeps its gap of 0.008, at an objective of 987,757.51, after 300 s and 903,155 nodes |
| ns1952667 has no solution after 300 s and 13,150 nodes on one core | HiGHS finds none in 300 s on one shared core either. The search goes on |

The pauses of the full-size bound were not run again.
