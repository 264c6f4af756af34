# block_without_solution_starves_proofs

**Found by** the core tester.

**How it showed.** 20 feasible regions and one infeasible region, joined by linking rows, never ended on 2 or 4 threads. The region alone is refuted in 0.7 s. It
got two short proof tasks, and then over 1,000 pricing tasks ran.

**Cause.** Pricing repeats its round until each block has a point. Once each block had one proof result, pricing outweighed proofs, and with a limit of one
task it always won. Its tasks last milliseconds and keep no tree, so they could neither find a hard first point nor refute the block.

**Fix.** Proofs keep the weight of a first pass until each block has a point.

That left a delay, which was first taken for a bounded factor, and the test's limit rose from 60 to 1,200 s. Back at 120 s of processor time, it failed.
A trace showed two more causes:

- While the tree's bound is the better one, `budget.rs` gives the decomposition 8% or 1% of the time. On shared cores the block got 0.5 s of 60 s.
- A block without a point has an infinite gap, so a cut pass was always due, and each one discarded that block's tree after about a second.

While the job has no solution and a searched block has no point, tasks now need no credit, and only the first cut passes run. With the first change
alone, 1 of 3 runs ended within 60 s. With both, 6 of 6 ended after 15 to 22 s, three at a time on two cores.

**Test.** The test of this name.

**Cost.** In that state, one thread can work on the block. None once each block has a point.
