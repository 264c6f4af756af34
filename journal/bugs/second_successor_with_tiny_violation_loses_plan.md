# The second successor of a job with a violation below 1e-9 lacks its later levels

**Found by** the tester of the late solver fixes, from the code of the [last fix](successor_start_skips_feasibility_guide.md).

**How it showed.** A job with the least violation 3e-16 was retired after a refuted leaf, and so was its successor, with a plan of cost 140. The second successor had no objective, and a plan of cost 14553.

**Promise.** docs/user/objectives.md: a successor takes over the best solution of each level with the plan. The bug is new in commit d226774b. Version 0.3.0 has no feasibility guide.

**Cause.** `prepare_level_switches` (crates/interface/api/src/service/levels/restoring.rs) skips the guide if `has_had_feasibility_guide` is set in the earlier job. Only `begin_guide` sets that field, so a successor that skips the guide lacks it.

**Fix.** `restore_plans` sets the field for each level whose guide is due when a restored switch begins the next level. Only protocol version 5 has such switches.

**Rejected.** Skipping the guide whenever it is due in the earlier job: that does not show that any job has had it.

**Test.** `test_second_successor_with_tiny_violation_loses_plan`.
