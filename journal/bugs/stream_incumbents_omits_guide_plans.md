# `stream_incumbents` omitted plans that changed no objective

**Found by** the clients tester.

**How it showed.** The stream of a job with `--relax-rows` ended with a plan of 307,773, while the job had one of 304,592.

**Cause.** The client compared only the levels' objectives, which a plan that wins a tie leaves unchanged. The restore check of `wait --solution` used the same rank, so it would overwrite such a plan.

**Fix.** At equal objectives, the stream fetches the plan of each new `revision`, and yields it if its values differ. Each level reports `plan_objective`, by which both clients recognize a plan that a restore has made worse.

**Not chosen.** A counter or the time of the last improvement. After a restore, both rise again with worse plans.

**The tester's script no longer reaches its trigger.** It needs a second plan of the guide. The guide's bound now includes the violation before its first plan (10,247,283 instead of 3,126,538),
so the guide ends there, within its documented gap of 2%. The script cancels at the second level, and reports a failed setup. With each of its four seeds, the stream still ends with the job's plan.

**Tests.** `test_stream_incumbents_omits_guide_plans` breaks the tie with a start, and so has no guide. `test_stream_ends_with_the_plan_of_a_guide` replaces the script: its first level cannot be proven,
and it asserts that the job is cancelled there. Both fail with the client of 0.3.0, on the binary of either version.
