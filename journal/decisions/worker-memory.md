# The memory of a worker

**Problem.** A worker with 8 threads held up to 325 MB a thread on the full-size models, against a target of 200, and
`--memory-limit 150MiB` peaked at 203 MiB.

## Where it goes

Sampled with jemalloc's heap profiler on `rail` with 400,000 variables and 8 threads, at the peak of 100 s.

| Owner | MB | Change |
|---|---:|---|
| The trail of one LP dive | 336 | Reduced costs tightened each wide integer column by a few units at every step. A step now has to remove a quarter of the range |
| The simplex root | 270 | None |
| A dive's copy of the problem, with its packed matrix | 290 | None |
| Two versions of the problem with cuts | 240 | None |
| The model and the presolved model | 140 | None; a cluster worker maps them |
| Freed blocks in mimalloc | About 400 | It kept them for 4 s, and now for 0.4 s |

The wrong guess was the neighbourhood search, which runs on most threads. It holds under 60 MB in all. Most of the
memory belongs to the process, so the figure per thread depends on the size of the worker.

## The limit

| Option | Result |
|---|---|
| Fewer tasks of each kind from 80% of the limit on | Six kinds keep six tasks, running ones go on, and the tree keeps an engine on every thread |
| Park threads by index, starting with those that an estimate from the matrix allows | `rail` stays under a limit of 1,400 MB. A model with 5,000 variables reached 890 MB under a limit of 150 MiB: the estimate was 3 MB a thread, so parking seemed useless, but cuts had filled each LU factor to 30 MB |
| **The same, with 24 MB more in the estimate** | That model peaks at 224 MB, and `rail` at 1,440. A root LP is a job, which parking does not stop |
| An allocator that refuses | Not built: every allocation in a task would need an error path |

The frontier shrinks at a lower fraction of the limit than the threads, so a large tree costs no thread.
