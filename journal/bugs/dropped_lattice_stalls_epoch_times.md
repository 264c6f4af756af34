# Without its objective lattice, a model of six epoch times never ends

**Found by** the tester of the solver fixes, in a comparison of random timetables with version 0.3.0.

**How it showed.** Six integer times in epoch seconds have six rows, and costs in thirds such as 0.6666666666666666. One thread finds the optimum 678.333333 at once, but after 60 s and 480,000 nodes the bound is still
1e-4 below it. With times from 0 the job ends at once. Of 28 such models with costs in thirds, sevenths or sixtieths, four that version 0.3.0 closes at the root were unfinished after 2 s,
and so were three of 23 with bounds from 0 to 1e8. None of 204 models with only differences of two times was.

**Promise.** A small job on healthy workers ends with its optimum; the [numerical tests](../../tests/numerics/README.md) count a solve of over 10 s as a failure. Version 0.3.0
is optimal without a node, so this is a regression, from commit 82c68710.

**Cause.** `find_objective_lattice` (crates/solver/presolve/src/lattice.rs) [drops the lattice](long_costs_miss_objective_lattice.md) if 1e-15 of the cancelling terms, here 3e-5, exceeds its slack. The certified bound of
such terms is 1e-4 below the optimum, far beyond the optimality tolerance, and only the rounding to the step of 1/3 closed that gap. Every shift of the plan within the week ties, so the tree enumerates them.
The costs differ from thirds by only 2e-7 in all at these bounds, so a lattice with a wider slack or a corrected offset would be valid.

**Fix.** Each decimal cost is a multiple of the step plus a deviation, which `find_min_deviation` computes. If the sum of the deviations varies by at most 0.8 of the slack within
the column bounds, its minimum is added to the offset of the lattice. Each objective then lies at most the slack above its point, and never below it, which a `--cutoff` at the optimum needs.
The audit checker derives the same correction from the model.

**Measured.** Of random timetables with costs in thirds, sevenths or sixtieths, 4 of 32 in epoch seconds were unfinished after 2 s before, and none of 75 after. In epoch milliseconds
it was 4 of 20 and 1 of 64, which 0.3.0 does not finish either. No objective or bound was wrong.

**Rejected.** Keeping the lattice without a correction if the deviation is within the slack, which solves only this model. [Wide bounds](dropped_lattice_stalls_wide_integers.md) are still open.

**Tests.** `test_dropped_lattice_stalls_epoch_times`, which stops the job after 10 s of processor time, and `test_corrected_lattice_admits_own_optimum`.
