# A job with `--fix` returned a plan that `check` refused

**Found by** the numbers tester, as `check_refuses_solution_of_fixed_job`. With the only depot fixed as closed, the job was `optimal`, and the depot shipped through `flow <= 1e7 share`.

**Cause.** The rule for amplified violations applies if any solution meets it. The job asked that of the model with its fixings, and `check` of the user's model.

**Fix.** The model blob of such a job ends with the earlier bounds of its fixed columns. Before a worker drops the rule, it searches the model with those bounds
for one solution that meets it. The job above is now `infeasible`.

| Rejected option | Reason |
|---|---|
| Apply the rule to every job with fixings | A job's own solution would be infeasible if no solution meets the rule |
| Decide at the submit | The search can take as long as a solve, and most jobs never need it |

Of 1,064 random models with fixings, `check` refused the plans of 86 before the fix, and of none after it. No other result changed.

**Cost.** If only such points are left, one thread searches for a first solution of the whole model. A job with fixings on a model that amplifies the tolerance has another
model hash than at ab15947 or 6810fdc, so repeating its submit is refused as a different model.

**Limits.** Jobs of ab15947 and 6810fdc lack these bounds, and decide as before. Those of 6533434 [are checked at their upgrade](upgraded_fixed_job_returns_point_that_check_refuses.md). The big-M values of indicator constraints stay those that the fixings gave.

**Tests.** Those of `test_fixed_job_returns_point_that_check_refuses.py`.
