# Leads in a coordinator's memory, the clients and the allocator

| Lead | Verdict |
|---|---|
| Another request's memory stops the completion of a pool or a plan | [Reproduced and fixed](upload_during_resume_drops_pool.md) |
| A download starves a level switch | [Reproduced and fixed](slow_download_starves_level_switch.md) |
| The workers' blobs and the models of a status or a verification are outside the budget | [The first reproduced and fixed](concurrent_jobs_exceed_coordinator_memory.md) |
| A paused client reports a lost quorum | [Reproduced and fixed](paused_client_reports_lost_quorum.md) |
| A file has two statuses | [Reproduced, and open](start_decides_status_of_barely_infeasible_model.md) |
| The sizing table differs from the code | Refuted: both have 64 and 160 bytes for a nonzero, and the other figures of a submit and of `duals` agree too |
| `up` counts a copy of a blob for a stopped replica | True, and needed. That replica can return at any time, and exits if its copy does not fit, as `test_up_starts_without_replica_that_cannot_catch_up` shows |
| A small `submit` takes over 10 s with seed 38128 | Not reproduced |
| A job exceeds `max_threads` after a fault | [Reproduced, and open](replaced_worker_returns_beyond_max_threads.md) |
| A submit on full disks gets HTTP 500 | Reproduced, and as documented. A file that fits on no majority gets `failed` with the missing bytes, and creates no job. The HTTP table now names that case |
| The objective of CPLEX's MPS file of a maximization is off by twice the constant | A fault of CPLEX 22.2, which negates the costs but not the constant. For a maximum of 114 with the constant 100, CPLEX itself, HiGHS, SCIP and Shunter all read a minimum of 86. The file has no trace of the sense, so no reader can correct it. The manual's "other sign" was wrong, and is corrected |
| The unsafe code of the allocator and of the restart | No unsoundness found |

## Seed 38128

The command of [K20](k20_fault_run_with_two_groups_stalls.md) with `--large-models` had no violation in three runs. The slowest small submit took 3.6 s on 4 cores, and 7.0 and 7.8 s on 2.
Entries queue behind the transfer of a blob, as `docs/operations/replication.md` says, so slower proxies can still exceed the harness's limit.

## The unsafe code

A second reader checked `allocator.rs`, `out_of_memory.rs` and `restart.rs`:

- The allocator does not unwind. Its sums cannot overflow, the measurement uses a buffer on the stack, and the wake of a task takes only locks under which nothing allocates.
- A failed `realloc` keeps its block, so its repetition is valid.
- The handler of SIGABRT takes a lock that is never held during an allocation, and then calls only `execve`, `write` and `_exit`.
- The arrays of `execve` point into strings on the heap, which a move of their owner does not invalidate.

The later handlers of SIGINT and SIGTERM only store a flag or call `_exit`.
