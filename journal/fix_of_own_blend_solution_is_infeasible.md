# `--fix` with the solution of a rounded blend is infeasible

**Found by** the tester of the numerical fixes. 6533434 solves it.

**How it shows.** The job's own solution file passes `check`, but as a `--fix` file it gives `infeasible`.

**Cause.** The solution violates a row by 9.9e-7. The file omits zeros, so those columns stay free and the LP decides. Its proof of
infeasibility covers violations of only 5e-7. With the zeros listed, the job is `optimal`.

**Still open.** No fix has been tried. A wider proof would change the pruning of every model. The file could instead serve as a start too.

**Test.** `test_fix_of_own_blend_solution_is_infeasible`.
