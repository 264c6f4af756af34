# The upgrade restarted a job with levels without their weights

**Found by** the upgrade tester, who resumed the numerical cases of 0.3.0 in this version.

**How it showed.** The model of the [empty train](level_margin_forces_empty_train.md) has the optimum 9,000, which a new job finds with each of 15 pairs of rates.

| The job of 0.3.0 | `optimal` at 21,000 in this version |
|---|---|
| Was queued, and restarts under its id | 9 of 15. Version 0.3.0 solves one of them correctly, with the rates 0.03 and 0.0125. |
| Had ended, and gets a successor from `resume` | 8 of 15 |

**Promise.** A3 and A31. docs/operations/operations.md, Jobs of an earlier version, calls the stored model of a job with levels valid.

**Cause.** The fix weights a level in `set_literal_sides`, which only `crates/interface/api/src/service/job_builder.rs` calls. A restart and a successor use the stored model
without those weights, but with the larger margins of this version. A successor also has the [earlier plan as its start](start_with_spent_margin_forces_empty_train.md).

**Fix.** A stored model that lacks a weight of this version is outdated.

**Not built.** A restart with a weighted copy of the model. `SearchRestart` cannot replace the model, and the stored objectives of the levels have the old units.

**Cost.** Such a job is retired also if it is active. It keeps its plan, and needs its files again.

**Test.** The test of this name.

**In 0.3.0.** It has the wrong optimum for 8 of the 15.
