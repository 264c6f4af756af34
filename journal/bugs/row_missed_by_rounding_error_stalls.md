# A row that is missed by 1e-17 stalls a small job (open)

**Found by** a model for the [tests of the audit checker](audit_refutes_true_result_after_timeout.md). Version 0.3.0 stalls too.

**How it showed.** A knapsack of 45 binaries has the row `0.92 extra + 1.61 share >= 0.919999`, and an equation sets `share` to 0.571427950310559. The binary `extra` costs 783, and 0 misses the row by 1e-17.
With `--feasibility-tolerance 0`, the job finds the optimum -906 in a second, but its bound stays at -1689. After four minutes it has over a million nodes, and the open ones still grow.
Without that option the row has an allowance, and the job ends at once. So it does if a bound fixes `share`. Another knapsack of that size ends after 4,464 nodes.

**Promise.** No answer is wrong.

**Cause.** Presolve rounds outward, so the presolved model admits `extra` = 0, and no bound includes its cost. Each leaf within 783 of the knapsack's optimum has to be refuted by itself.
The search of the original model, which should replace that enumeration, reaches its work limit: its floating-point LPs cannot see the violation either, and only an integral node gets an accurate LP.

**Not fixed.** No change was tried. The refutation of one leaf would have to yield a bound or a conflict for the whole tree, here `extra` = 1, through the reductions of presolve.
A higher work limit would only prolong the same enumeration.

**Test.** The test of this name, which is expected to fail.
