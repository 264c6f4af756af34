# A stopped completion still built two LPs

**Found by** `pytest shapes` on a slower machine: `semicontinuous` with a million nonzeros kept its search threads for over 5 s of processor time after `cancel`.

**Cause.** Stack samples after the stop showed a completion. Its descent saw the stop, but the next method built and factorized an LP of a million columns before it polled, and so did the one after that.

**Fix.** Both poll first.

| Processor time after a `cancel` at 33 to 37 s, four threads, two jobs on 8 cores | Runs | Seconds |
|---|--:|---|
| Before, release build | 6 | 3.1 to 7.2 |
| After, debug build | 17 | 0.9 to 5.0, median 2.4 |

**What remains** are passes that are linear in the model, one in each thread: a sub-MIP's presolve, a working set, and freeing the memory.

**Tests.** `stopped_completion_builds_no_lp` counts the allocations after the stop: 32 bytes for each column, and 1,281 or 2,237 without either poll.
`test_worker_stops_within_its_memory[1000000-semicontinuous]` fails only if the stop falls into a completion on a slow machine. **Cost.** None.
