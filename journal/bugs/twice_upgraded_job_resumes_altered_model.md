# `resume` proves a wrong optimum for a job of 0.2.0 that 0.3.0 has retired

**Found by** the second operator tester.

**How it showed.** A cluster went from 0.2.0 to 0.3.0, and then to this version. A job's file had `2.5 x <= 12.4999993` and another row with an allowance.
The job was `unverified` with `is_resumable: true`, and `resume` ended as `optimal` at 505. The file's optimum is 405, and `check` says that the plan violates the canonical model.
After an upgrade straight from 0.2.0, the same job has `is_resumable: false`.

**Promise.** A31 and O30. docs/operations/operations.md calls the model of such a job outdated. Version 0.3.0 offers the same `resume`; [the fix](upgrade_keeps_optimum_of_model_with_allowances.md) is incomplete.

**Cause.** 0.3.0 committed `Retire { is_model_reusable: true }` without the test `may_be_normalized`. `needs_upgrade` is false for a job that has a `conversion`, so no later check sees it,
and `store_successor_model` trusts the stored flag. By the code, the same holds for every other outdated model of a job that 0.3.0 retired after a refuted leaf.

**Fix.** A retirement records the rules under which its model was judged. The upgrade also checks each retired job whose model an earlier version found reusable, and can only withdraw that.
While the cluster version is 4, `resume` runs the same check itself.

**Cost.** One more check for each such job. **Test.** The test of this name.
