# The upgrade kept a false `infeasible` of a fixed plan with a relaxed row

**Found by** the operator tester.

**How it showed.** `--fix` sets both variables of a model: `shifts` to 3 and `hours` to 22.25. `check` accepts the row `7.416667 shifts - hours <= 0`, and
refuses only `hours <= 20`, which `--relax-rows` names. A new job is `optimal`. The same job of 0.3.0 is `infeasible`, and after the upgrade:

| Option | Result |
|---|---|
| `--relax-rows limit=100` | The job stays `infeasible`. The repeated submit or local `solve` returns that result. |
| `--relax-rows limit` | The job is retired as resumable, and `resume` proves `infeasible` again. A queued job restarts and does so by itself. |

The `detail` says that the tolerance of `check` has decided, and the advisories do not list the case.

**Promise.** If `--fix` lists every variable, the job is feasible exactly if `check` accepts that point apart from the relaxed rows (A37). The upgrade
withdraws each result that a fixed bug may have affected.

**Cause.** `admit_violating_point` in `crates/solver/reformulate/src/canonical.rs` is new, so the stored model of 0.3.0 does not admit the point. `judge_within_memory` in
`crates/interface/api/src/service/upgraded_jobs.rs` calls a model with fixings outdated only if a relaxed row itself has an allowance.

0.2.0 has no `admit_point` either. Its job stays `infeasible` without any relaxed row if the model has no allowance, as for `y - x >= 0.0001` with both fixed to 1700000002405.

**Fix.** If `--fix` lists every variable, the model is outdated if the job relaxes a row and has no solution, or [is from before 0.3.0](upgrade_refuses_fully_fixed_plan.md).

**Cost.** That also retires such a job that is rightly `infeasible` or still queued. Its files give the answer without a search.

**Test.** `test_upgrade_keeps_infeasible_fixed_plan`. The control fixes `hours` to 22.26.

**In 0.3.0.** It gives the same `infeasible` for a new job, and did not state the rule for relaxed rows.
