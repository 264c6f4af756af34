# The unchanged command of a fully fixed job of 0.2.0 was refused

**Found by** the operator tester.

**How it showed.** `--fix` lists every variable of a model whose equation sums four amounts in cents. After the upgrade the job of 0.2.0 is kept. The same submit with its
request id ends in `conflict`, and the same local `solve` says that the directory holds "a different model". Some models with SOS, indicators or semicontinuous variables show it too.

**Promise.** Retries with one request id get one job, and the same `--data-dir` resumes. Only another model is refused.

**Cause.** The job has no submission hash, so `rebuild_model` (`crates/interface/api/src/service/resubmit.rs`) compares the stored model with a rebuilt one. For a complete fixing,
`admit_point` changes that model in ways that 0.2.0 did not: here a side of the equation is 1e-11 instead of 0, although the plan satisfies it exactly. `retire_if_snapped` recognizes only moved integer bounds.
So the repeated command also cannot correct the [false `infeasible`](upgrade_keeps_infeasible_fixed_plan.md) of such a job.

**Fix.** The stored model of such a job is not the one that its files define, so the upgrade retires it as outdated. The repeated command then starts its successor.

**Rejected.** Comparing the two models apart from what `admit_point` changes. It drops logical constraints and moves sides, so another model could pass.

**Cost.** The job is `unverified` until that command, which needs no search.

**Test.** `test_upgrade_refuses_fully_fixed_plan`.

**In 0.3.0.** Yes.
