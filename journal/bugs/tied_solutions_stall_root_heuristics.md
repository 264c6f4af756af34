# Root heuristics solved the same point again and again

**Found by** the core tester, as a regression from 6533434. A cascade of reservoirs with 3 binaries and an integral root LP had its optimum in the first second,
and then stayed at 0 nodes.

**Cause.** Presolve widens the sides of that model by the tolerance. So the LP's point violates them by 2e-6, and stays below the cutoff of its own repair.
Every dive found it again, and each submission solved the whole LP, which the budget of the heuristics does not count. The guess that the points tie with the incumbent was wrong.

**Fix.** A heuristic's point gets the earlier result if it has the integer values and the objective of a point that a re-solve has made worse.
A root with an integral LP and an incumbent runs only its minimum of two heuristics.

| Hours | 6533434 and fb3ac4f, by the tester | First change | Both |
|---|---|---|---|
| 168 | 0.08 and 2.8 s | 0.19 s | 0.11 s |
| 720 | 0.25 and 24 s | 2.0 s | 0.53 s |
| 2,000 | 0.5 and 164 s | 22 s | 2.2 s |
| 8,760 | 2.5 and 18 s | 15 s | 15 s |

These are single runs on one thread of a loaded machine, the last two columns with assertions. No heuristic's point is solved again in the largest model.

**Test.** The test of this name counts the re-solves and the heuristics. **Cost.** None measured.
