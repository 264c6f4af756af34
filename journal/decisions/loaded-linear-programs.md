# A model in memory, and linear programs that stay loaded

## Problem

Planning systems call a solver in a loop. With a file and a ledger for each call, a 20-row LP took 74 ms, a Benders step 44 times as long as with warm highspy, and a Pyomo replan spent most of its time outside the solver.
The relaxation of a week with 30,211 rows and 86,876 columns took 142 s as an LP file, and 3 s as the root of its MIP.

All figures here are from two cores of a machine with a load of 40 to 120 on 32 cores, so only those of alternating runs compare.

## A child process, not a native extension

| | Native extension | Child process (`shunter session`) |
|---|---|---|
| Tiny re-solve | Not built. It could save at most the whole time of the child | 0.10 to 0.23 ms, Python included. The target is 1 ms. The first call takes 13 ms |
| `pip install .`, the wheel | A second artifact and a second optimized link of the solver crates | Unchanged |
| The client package alone | Has no LP solver | Uses the binary in `PATH` or `SHUNTER_BINARY` |
| A panic, no memory, Ctrl-C | Ends or blocks the interpreter | Kills a cache |

The child was five times below the target, so the extension's only advantage did not matter. Python holds the model, because the package alone must build and submit one without a binary.
The child gets each changed array whole, and the whole matrix after any change to it. A protocol of differences would save nothing, because the rebuild of the simplex solver and the certificate are linear in the matrix too.
Columns and rows have ids that never change, so a removal updates no handle, and the child maps the basis and its pricing weights by id.

## Certification

An optimum needs the certified bound of `relax`, and a point that passes the acceptance test and gains nothing from its violations. The first version used `is_objective_accurate`, which extracts components.
That was a large part of a Benders step, and it estimates instead of proving: two nearly parallel rows turn a violation of 1e-12 into 0.001. `correct_on_support` runs one round of iterative refinement on the basic columns only.
The median Benders re-solve went from 31 ms to 21 ms, beside 19 and 15 ms of highspy in those two runs. Full refinement and rational arithmetic follow if it fails.

## The LP file

The guess was that a model without integers skips the first-order method. That was wrong: its root LP took 1.3 s. The time went into `complete_solution`, which measured the gain of rounding errors with an LP of least changes,
and that LP is as large as the model, and degenerate at a vertex.

| Option | Job of the large relaxation |
|---|---|
| 0.4.0 | 142 s |
| A crossover in the refinement's LP of changes, and optimizing before repairing | No result in 20 s: its sides are near 0, and the first-order method did not converge |
| A crash basis from the candidate's support, and one round of refinement there | **1.9 s** |

A session solves it in 2.7 s without presolve. The support is tried only for a candidate that may be a vertex: a rounded start in the interior must move to a nearby point, and the first version optimized it.

## Measurements

| Workload | Shunter | Warm highspy |
|---|---|---|
| Column generation, 4,282 rows, all masters (three runs) | 0.94 to 1.18 s | 1.18 to 1.31 s |
| The same, with the Devex weights reset at each factorization (two runs) | 1.54 to 1.61 s; 18 rounds, 29,700 pivots | 0.98 to 1.18 s |
| Benders, 7,159 x 50,816, 16 rounds with their edits (three runs) | 0.66 to 0.83 s | 0.68 to 0.80 s |
| Its median re-solve alone | 22 to 32 ms | 16 to 17 ms |
| Pyomo replan, 87,000 variables: CPU time of Python (two runs) | 3.6 and 5.1 s; with the LP writer 7.4 and 7.9 s | |

In a Benders re-solve, half of the child's time is the simplex method, of which sifting takes a third. Allowances, the bound, the correction and acceptance take 6 to 9% each.

The Pyomo plugin walks the expressions itself, and keeps the column order and labels of the LP writer, so a `data_dir` of 0.4.0 resumes. That includes the row that the writer adds to a model without constraints.

## Derived jobs and lazy rows

They are not built. `Model` has room for them: `Solution.snapshot` is the immutable base, and ids give the difference between two snapshots. `ModelCore.open_solve` would send that difference with the base's job id, where it now writes a file and passes the last plan as a start.
For lazy rows, `Monitor` already carries each plan to Python on both paths. `cbLazy` would add rows to the storage and stop the job, and `optimize` would continue with the derived job, which inherits the bound.
A rejected plan may be an incumbent of the base job, but is never the result of the loop. The loop's state is the chain of jobs, so a `request_id` with the round's number lets it continue after the client is killed.

## What remains

- The median Benders re-solve is 1.3 to 2 times that of highspy. Apply the allowances only to changed rows, keep the `Certifier` when only sides change, and sift less in a short solve.
- Try `correct_on_support` for the candidates of a MIP with a large continuous part. The same LP of least changes probably explains why a partly relaxed week gets poor plans.
- A cold session has no presolve.
- The rest of the Pyomo plugin's time is spread over names, the walk for fixed integers, and Pyomo's visitor. The plugins build a new model for each solve, so they keep no basis.
- `conflict --minimize`, for which `LpSession` gives warm deletion tests and rays.
