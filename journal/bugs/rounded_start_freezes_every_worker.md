# The re-solve of an inexact solution blocked workers

Covers `rounded_start_freezes_every_worker` and `solution_refinement_blocks_search_threads`, found by the stress tester, and
`sub_mip_ignores_stop`, found by the tester of the known bugs.

**Symptoms.** A start with 8 decimals froze each worker in turn, beyond `cancel` and SIGTERM. One-thread workers had no bound
after 180 s, since each was re-solving a heuristic's point. A thread computed for minutes after its job had ended.

**Cause.** The LP with the integers fixed has the size of the model, and polls only `signals.is_finished`. It ran on the event loop
for the start of a large model, and inside a task for a heuristic's point. In a sub-MIP, nobody ever set that flag.

**Fix.**
- A pool sets the flag of its sub-MIPs, at any depth. That covers every user of the flag: presolve, the exact solver and the LPs.
- `repair_start_solution` only enqueues. A large model's start is checked on a thread of its own, because a pool job could wait
  for the simplex root.
- A heuristic's inexact improvement on a large model goes to one background thread (`pool/background.rs`). The heuristic waits for
  1 s, and then continues as if the point were rejected. Only the best further point waits. The tree still waits for its answers.

**Not chosen.** A work limit on the LP: the point would be lost, or accepted with its gain from the tolerance. Serving other tasks
from inside the LP, as long jobs do: a source would be entered while it holds its own lock.

**Tests.** The three tests of those names, and `stop_reaches_nested_and_later_sub_mips`.

**Cost.** A worker can run up to two threads more than `--threads`. The point itself still arrives only when its LP ends.
