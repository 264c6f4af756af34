# A start makes a successor optimal with a needless violation

**Found by** the tester of the solver fixes, from the code of the [fix for tiny violations](successor_with_tiny_violation_loses_plan.md).

**How it showed.** A job with the unproven violation 1 had begun its cost level, and was retired after a refuted leaf. `resume --start` gave its successor a plan with the violation 5e-10.
That job ended as `optimal` with this violation and the cost 0. The model is feasible, and its optimum is 1000. That is also the result if the same start arrives by `update`.

**Promise.** docs/user/objectives.md, Method: a violation of up to 1e-9 gets a feasibility guide before the next level begins. docs/user/guarantees.md: a start changes no answer.
The bug is new in commit 785a466b.

**Cause.** `prepare_level_switches` (crates/interface/api/src/service/levels/restoring.rs) skips the guide for every earlier job with a plan order. But that job had one only if its own violation was that small.
Once the cost level has begun, the ledger accepts no guide.

**Fix.** The successor skips the guide only if that level of the earlier job has had one.

**Test.** `test_successor_start_skips_feasibility_guide`.
