# A leaf closed on a completion that was worse than its presolved bound

**Found by** the presolve tester.

**How it showed.** One row on epoch seconds with the margin 0.000001 and a penalty of 1e9 was `optimal` at 499 instead of 0.

**Cause.** Removing two times shifted the side by 1.7e9 and back, which left an error above the margin. Presolve dropped the row within that error, and dual
fixing kept only the point that needs it. The search completed that point at 499 and closed its leaf, although the leaf stood for all points that presolve had
dropped.

**Fix.** Only a bound of the presolved problem closes a leaf. If the completion is worse and that bound is still of interest, `solve_leaf` searches the model
without dual reductions, as it did for an infeasible completion. The dense, cover and knapsack engines close a region on a feasible point too, so
`submit_presolved_solution` reports such a point as rejected, and the general engine decides it. To keep this rare, a row remembers its sides from before an
inexact shift, so shifts that cancel leave no error.

**Rejected or wrong.** Keeping a row that is redundant only within its error does not help: the widened row admits the same point, and other dual reductions
read it too. one-completion.md had rejected this search for its time.

**Cost.** That search can take 20 s once in a process. If it does not end, the job is `failed` with its solution and a valid bound.

**Test.** The case of this name in `tests/numerics/cases/large_values.toml`, the case `completion_is_worse_than_presolved_bound`, which needs that search, and
the kind `epoch_slots` of the differential test. None of the 542 public models started that search within 1.5 to 4 s on one thread.
