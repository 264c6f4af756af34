# `duals` called the fixed model of an optimal job infeasible

**Found by** the answers tester, with the seeds 600056 and 610256 of `tests/numerics`.

**How it showed.** Each period of a cash flow keeps a hundredth of the previous cash, so the optimum is about 4e18 or 5e22. The job is `optimal`, and
`duals` said that its fixed model is infeasible. Version 0.3.0 has the same code.

**Cause.** `duals` took the verdict of the floating-point simplex method without a certificate. The pivot that restores feasibility is about 1e-14, below its tolerance.

**Fix.** The verdicts `infeasible` and `unbounded` go through [the refinement](duals_miss_small_violation_at_epoch_times.md) too. If that yields neither
a certified ray nor an optimum, the dual program is solved in rational arithmetic, within that method's work limit. Beyond the limit, the first verdict stays.

**Failed attempt.** The refinement alone: each round meets the same small pivot. The rational tableau has no duals to read, since it drops the slacks of equations.

**Test.** `test_duals_call_feasible_chain_infeasible`.
