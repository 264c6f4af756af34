# `stream_incumbents` omitted plans that changed no objective

**Found by** the clients tester.

**How it showed.** The stream of a job with `--relax-rows` ended with a plan of 307,773, while the job had one of 304,592.

**Cause.** The client compared only the levels' objectives, which a plan that wins a tie leaves unchanged. The restore check of `wait --solution` used the same rank, so it would overwrite such a plan.

**Fix.** At equal objectives, the stream fetches the plan of each new `revision`, and yields it if its values differ. Each level reports `plan_objective`, by which both clients recognize a plan that a restore has made worse.

**Not chosen.** A counter or the time of the last improvement. After a restore, both rise again with worse plans.

**Tests.** `test_stream_incumbents_omits_guide_plans`.
