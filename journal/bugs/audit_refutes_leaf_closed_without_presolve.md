# The audit checker refutes a leaf that was closed on the original model

**Found by** a fixer, in 2 of 1,500 random models with levels or one objective, and coefficients from 1e-15 to 1e-11.

**How it showed.** The result is right, but the checker finds a point of `presolved_mps` that is better by 7e-8 of the objective, and refutes the only closed leaf.

**Cause.** Presolve replaces a row of such coefficients by bounds that it rounds outward, so its model has points that the original lacks. The search closes such a leaf by a proof on the original model. The export stated it as a claim on the presolved one.

**Fix.** After such a proof, each checkpoint of the worker has `has_unreduced_proof`. The ledger stores it for the level, and the export has it in the header.
In such a section, a leaf that fails on the presolved model is undecided, so only the check of the original model can confirm the result. A false mark therefore passes no false result.

**Rejected.** A mark on each leaf: the proof can close the root, closed siblings merge, and the archives of refinements have a fixed layout.
Calling a counterexample undecided for every model with such coefficients: that would hide a faulty worker.

**Result.** Before, 5 of 1,105 random models with coefficients from 1e-15 on were refuted. Now none of 4,243 is refuted or unconfirmed, and 28 of their 7,146 sections have the mark.

**Limit.** A job of 0.3.0 has no mark.

**The tree of a block needs none,** against a first guess. Its search has `is_approximate`, which its own sub-MIPs inherit. With that setting, `solve_leaf` returns before any proof without presolve, and it is the only caller of one.
So the case cannot be reproduced: a leaf that only presolve admits stays open.

**Cost.** One optional field in a checkpoint and in a job, and one in the header.

**Tests.** `test_leaf_closed_without_presolve_is_not_refuted`, `test_unreduced_proof_needs_the_original_model` and `unreduced_proof_marks_only_a_job_of_the_latest_rules`.
