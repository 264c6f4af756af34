# The upgrade turned an optimum with `--change-penalty` into a false `cutoff`

**Found by** the operator tester.

**How it showed.** A model with four binaries and costs in cents has the optimum 858.91. With `--change-penalty 1000 --cutoff 858.91 --relax-rows 'train_*'`,
0.3.0 ends as `optimal`, and so does a new job. After the upgrade:

| The job of 0.3.0 | Result |
|---|---|
| Had ended | It is retired, and its `detail` advises `resume`. That successor ends as `cutoff`, without the plan. A repeated submit then returns the successor. |
| Was queued or running | It restarts, and ends as `cutoff` without any command. |

A job of 0.2.0 shows the first row also without `--relax-rows`.

**Promise.** `--cutoff V` includes V itself (A15), and a job restarts or is resumable only if its stored model is valid.

**Cause.** Both versions folded the penalty into the costs, so the plan costs 858.9100000000001 in the stored model. `may_have_rounded_penalty` in
`crates/interface/api/src/service/upgraded_jobs.rs` allows that error unless the cutoff is unmet, which it takes from `values.is_none()`. These jobs have a
solution, which is beyond the cutoff in the stored model, or belongs to an earlier level. So the model counts as valid, and its next search applies the exact cutoff to the rounded costs.

**Fix.** The cutoff counts as met only if the solution is within it in the stored model, and the job has no levels. Otherwise that model is outdated.

**Failed attempt.** That alone changed nothing for a job with levels: the test for fractional costs read those of the first level. It now reads the last one, which has the penalty.

**Cost.** Such a job needs its files again, also if it is active and its cutoff is far from its optimum.

**Test.** `test_upgrade_searches_rounded_change_penalty`. The control has the cutoff 858.92.

**In 0.3.0.** No. It has neither this restart nor this verdict, and solves the job correctly.
