# Terms from 1e10 on made a relaxed job infeasible

**Found by** the presolve tester, as a regression from 0.2.0.

**How it showed.** A relaxed deadline in epoch milliseconds was "proven" at 298.8798828125 instead of 298.88, and the job ended as `infeasible` or `failed`. With a penalty, the objective was below the optimum.

**Cause.** `remove_excess_charges` recomputed the violation in binary64, and capped its error estimate at 1e-6. The real error was 1e-4, so it replaced the exact slack by a lower one.

**Fix.** It uses the whole error, and keeps a slack within it. The limit follows [the limit of a level](../decisions/level-limit.md).

**Cost.** With such terms, a heuristic solution keeps a slack that is too high by up to that error.

**Test.** The case of this name, and `large_values_lower_penalty`, in `tests/numerics/cases/levels.toml`.
