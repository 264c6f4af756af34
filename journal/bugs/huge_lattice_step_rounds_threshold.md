# A huge lattice step rounded the threshold below the optimum

**Found by** the fuzzer of extreme penalties, at seed 22510210.

**How it showed.** With a penalty of 1e15, a job was `optimal` at 6.6 instead of 6.4. Version 0.3.0 has the bug too.

**Cause.** Presolve left only the slacks, so the lattice had the offset 6.4 and the step 1e15. The plan of the first level, at 6.6, lay between its points.
The threshold is the next point minus the step, which binary64 makes 6.375. That pruned the root with its bound of 6.4.

**Fix.** Presolve halves a step above 1e9 and above the offset, until it is not or its points are exact integers. The finer lattice holds the same points, and its slack covers the rounding.
The ledger replays the arithmetic of the threshold, so a change there would need a gate, which sub-MIPs do not pass. The [upgrade](upgrade_keeps_result_of_rounded_costs.md) withdraws such a lattice of an earlier version.

**Test.** `huge_lattice_step_rounds_threshold`. **Cost.** Bounds of such an objective are rounded up by less.
