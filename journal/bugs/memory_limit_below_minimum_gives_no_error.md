# `--memory-limit` was exceeded without an error

**Found by** the tester of the known bugs, and by the benchmarks: 224 MB under a limit of 157 MB at 5,000 variables.

**Causes.**
- The controller only parks threads and shrinks the frontier. Presolve, the root LP, the state of the task sources and one thread always
  ran, and nothing noticed that they did not fit.
- The allocator returns free pages only while a thread allocates. A worker that had dropped its whole job still had 175 MiB resident,
  and has 25 MiB after a collection.

**Fix.** A worker with a stated limit measures itself four times a second, and makes the allocator collect above half of the limit.

| State | Result |
|---|---|
| The limit is below the idle process | The worker exits with `bad_input` |
| Above the limit for 5 s, or above 1.5 times the limit for 1 s | It discards its search, and continues from the last checkpoint with half of its threads |
| The same on one thread, or in presolve | It leaves the job, logs the figures and registers with them. It tries again after 30 s, and then at doubling intervals |
| All workers have left, and the job has a bound or a node | The job waits without running time, and `waiting_reason` has the figures |
| All workers have left for 10 s, and it has neither | The job fails with those figures, and can be resumed |

The default limit stays a target, so it refuses no job that ran before.

**Not chosen.** An exit of the worker: one job that is too large would stop a whole fleet, and lose its allocation. An allocator that refuses:
see [the memory of a worker](../decisions/worker-memory.md). So a short peak above the limit remains: 541 MiB while a model of 400,000 variables was loaded and
presolved under 200 MiB, and 181 MiB under 150 MiB for `rail` with 5,000 variables on 8 threads.

**Failed attempt.** Leaving the job at the first excess. That refused `rail` with 5,000 variables under 150 MiB, which runs on fewer threads.

**Tests.** The two tests in the file of this name, those in `worker/src/memory.rs`, `job_fails_only_if_no_worker_has_the_memory_to_begin_it` and
`searched_job_waits_for_memory_without_running_time`. The fault harness keeps its worker with 1 MiB through the hidden `--default-memory-limit`.

**Cost.** A stated limit that a job used to exceed now costs threads, or stops that job.
