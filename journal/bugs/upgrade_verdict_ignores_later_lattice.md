# A rolling upgrade keeps a lattice that 0.3.0 commits after the verdict

**Found by** the tester of the last service fixes, from the code.

**How it showed.** The leader is upgraded, another replica is not, and a job waits for its presolve. A worker of 0.3.0 presolves it, and is replaced before the job gets a better plan.
After the cluster version rises, the leader logs `upgrade=Keep`. A worker of this version then ends the job as `optimal`, without a warning:
the [moved penalty](moved_penalty_absorbs_small_cost.md) at 0.009 instead of 0, and the [huge step](huge_lattice_step_rounds_threshold.md) at 6.5 instead of 6.4, with a bound of 6.5.
If the same worker presolves the first model before the leader is upgraded, the job restarts and ends at 0.

**Promise.** `optimal` is proven, and the upgrade [restarts a job with such a lattice](../../docs/operations/operations.md#jobs-of-an-earlier-version). Version 0.3.0 gives the same wrong results.

**Cause.** `may_have_wrong_result` now reads `record.lattice`, but `VerdictKey` in `upgrade_verdicts.rs` has only the submit time, the model and the plan. So the verdict from before the presolve still matches.

**Fix.** The key has the presolved model, with which the lattice is committed.

**Test.** The test of this name. It is skipped unless `SHUNTER_EARLIER_BINARY` names the program of 0.3.0.
`lattice_after_the_verdict_restarts_an_upgraded_job` commits such a lattice itself, so it needs no other program. It fails with the earlier key.
