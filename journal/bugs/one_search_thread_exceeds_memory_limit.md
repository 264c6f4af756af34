# A search exceeded a stated `--memory-limit` for seconds

**Found by** the developer of [the limit's enforcement](presolve_exceeds_memory_limit.md), whose attempt with more frequent measurements failed.

**How it showed.** A worker with a limit of 60 MiB exceeded it on `rail` with 20,000 variables. With 300 MiB and 100,000 variables it peaked at 336. A cgroup kills such a worker.

**Cause.** The event loop measured the memory four times a second, and could only ask the threads to stop. Nothing refused an allocation.

**Fix.** Under a stated limit, the allocator charges allocations to a credit, and measures the resident memory when that is spent. A thread whose allocation does not fit waits 3 s for free memory.
Then the worker ends its session and executes itself again, because an allocator cannot unwind. A note in the environment makes the next process halve its threads, or report a shortage.

| Model, threads, limit in MiB | Peak | Outcome within 40 s |
|---|---|---|
| `rail` 5,000, 1, 150 | 145 | One restart |
| `rail` 20,000, 4, 200 | 169 | One thread |
| `rail` 100,000, 1, 200 | 194 | Shortage |
| `rail` 100,000, 4, 300 | 296 | Shortage, at a gap of 12% |
| `consist` 400,000, 2, 700 | 687 | Shortage |

**What failed.**

- Counting every failure against the job refused `rail` 20,000 under 200 MiB, which fits. The stopped threads of the previous search still held their memory, and could not end without an allocation.
  A job now gets one attempt in a new process first.
- `consist` peaked at 797 MiB: a restarted search mapped the shared model a second time, which counts twice. The worker now keeps one mapping.
- With a margin of 6 MiB and 2%, `rail` 5,000 left a job under 150 MiB whose peak was 147.

**Limit.** Memory that is allocated long before its first use, and the mapping of a model, are not charged when they become resident. The measurements of the event loop remain for those.

**Cost.** A job whose peaks exceeded the limit only briefly used to continue, and now waits for a larger worker: the fourth row had reached a gap of 8%. A restart repeats the work since the last checkpoint.
Without a stated limit, an allocation costs two more comparisons.

**Test.** The test of this name. It samples the peak until the worker has left the job a second time or the job has failed, and has joined again.
The kernel's peak over all restarts, which includes each teardown, was 56.3 of 60 MiB and 95.1 of 100 MiB.
