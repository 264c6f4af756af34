# The audit checker passes a false `infeasible` of a job with a cutoff

**Found by** the second history tester, who edited a true export.

**How it showed.** A job with `--cutoff 5` had the status `infeasible` from presolve, and an `original_mps` whose optimum is 12. The checker counted the original model as confirmed, and exited with 0
under `--strict`. Without the cutoff it refutes the same export. One wrong presolve result of a worker gives that state. 0.3.0 has it too.

**Promise.** docs/operations/security.md, Credentials: `--strict` checks a proof without trusting the workers. docs/user/cli.md, Job status: a model whose solutions are all beyond the cutoff has the status `cutoff`.

**Cause.** `check_original` uses one claim for `cutoff` and `infeasible`: no point is within `objective_limit`. `check_bound` and `compute_result_bound` use that limit for `infeasible` too.

**Fix.** `infeasible` claims an infinite bound, for the tree and for the original model.

**Cost.** HiGHS cannot use the cutoff for such a job.

**Test.** The test of this name.
