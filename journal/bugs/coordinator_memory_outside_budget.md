# The factors of a start, the caches and a reformulation exceed a coordinator's memory

**Found by** following a limit that [the memory budget](duals_request_aborts_coordinators.md) had left. The third row showed during that. The coordinator counts 256 MiB, under `ulimit -d` of 512 MiB.

| How it showed | Cause | Fix |
|---|---|---|
| The submit of 5,000 random equations with a start within 1e-8 aborted it | The completion of the start factors the matrix, whose fill no estimate bounds | The guard of `duals` also stops the completion of a start or a plan. The start stays pending for a worker. |
| Eight submits of 1.5 million nonzeros peaked at 314 MiB; now 137 to 152 (six runs) | The test for room looked at one step of a request, and a submit grows in steps of 1 MiB | A large request empties the caches once its total exceeds half of what the process had left at its beginning. The allocator then returns freed blocks at once, until that request ends. |
| 2.8 million nonzeros with one relaxed row or a change penalty aborted it | A reformulation builds the matrix again, at about 120 bytes for each nonzero in all. The estimate had 64. | 160 bytes, since 1.4 million nonzeros still aborted it now and then, by the address space of the growing arrays |

**Wrong guess.** The first aborts with a change penalty were blamed on the caches alone. Emptying the caches without the allocator's part still peaked at up to 283 MiB.

**Cost.** A model with penalties or logical constraints needs a larger coordinator, and a small coordinator reads its blobs again more often.

**Missed at first.** [Objective levels and the trivial solution](levels_exceed_coordinator_memory.md), and [the upgrade's check](upgrade_check_of_solution_blocks_all_jobs.md).

**Tests.** `test_coordinator_memory_outside_budget.py`.
