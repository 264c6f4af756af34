# A model with several objectives aborts coordinators

**Found by** the tester of the replication fixes.

**How it showed.** The coordinators count 256 MiB, under `ulimit -d` of 512 MiB. The model has 1,000 binaries and three objectives. With one objective, each size is solved or accepted.

| Nonzeros | Result |
|---|---|
| 2.8 million | The submit aborted the leader, and its retry the next one. So two of three replicas were down, and the client got `outcome_unknown`. |
| 1.5 to 2.4 million | The submit succeeded, and the switch of a level then aborted the leader. At 2 million, three replicas needed two restarts to finish the job. |

**Promise.** O23. Version 0.3.0 survives the submit, but aborts at the switch too.

**Cause.** Objective levels are a reformulation, but `ModelSize` does not count them. So `derived_count` is 0, and a nonzero counts 64 bytes instead of [160](coordinator_memory_outside_budget.md).
`store_derived_model` builds, encodes and compresses a further model for each level, without a reservation and beside the cached models of the earlier levels.
Both abort in `add_attachment`, whose `splice` doubles the capacity of the whole blob.

**Fix.**

- A model with several objectives counts as reformulated, and one with levels counts its names twice as often.
- The attachment is written before the model, into one buffer of the final size. The bytes are the same. A switch no longer keeps the submitted model beside its base.
- A switch reserves six times the stored model, and is refused below four times, which is less than its submit has needed. The job then waits, and `waiting_reason` says why.
- The other paths that load or build a model without a reservation now have one: `resume` of a retired job, the later start from `start_job`, and the upgrade's check and restart. The completion of a trivial solution has the memory guard.

A task waits at most 5 s for memory and is then repeated, because a request that holds the memory may be waiting for that task.

**Cost.** A model with several objectives needs 2.5 times the coordinator memory for its nonzeros. A switch can wait for a large upload.

**Tests.** `test_submit_with_levels_aborts_coordinator` and `test_level_switch_aborts_coordinator`. The first version of the latter would have ended at the refusal of its submit, so it now submits to a coordinator without a limit.
The reservations of the last item have no test of their own.
