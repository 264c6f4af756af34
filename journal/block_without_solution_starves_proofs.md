# block_without_solution_starves_proofs

**Found by** the core tester.

**How it showed.** 20 feasible regions and one infeasible region, joined by linking rows, never ended on 2 or 4 threads. The region alone is refuted in 0.7 s. It
got two short proof tasks, and then over 1,000 pricing tasks ran.

**Cause.** Pricing repeats its round until each block has a point. Once each block had one proof result, pricing outweighed proofs, and with a limit of one
task it always won. Its tasks last milliseconds and keep no tree, so they could neither find a hard first point nor refute the block.

**Fix.** Proofs keep the weight of a first pass until each block has a point.

**Test.** The test of this name. The job ends as `infeasible` after 22 to 34 s on a loaded machine, of which the proof tasks take about 2 s. The rest
is no wait for a thread, but the budget of `budget.rs`: while the tree's bound is the better one, the decomposition gets 8% or 1% of the thread time, so a task
of 1.6 s was followed by a pause of 10 s. That delay is a bounded factor, and is kept.

**Cost.** None once each block has a point.
