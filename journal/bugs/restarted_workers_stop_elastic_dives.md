# One restart of three workers stops the elastic dives

**Found by** the tester of the worker fixes, from the code.

**How it showed.** Three one-thread workers ran a crew model for 20 s, and were replaced once, after SIGTERM or SIGKILL. The table has the thread-seconds of `Construct` on each worker.

| Model | First workers, in 20 s | New workers, in 16 s |
|---|---|---|
| t1722 | 4.2, 5.6, 6.1 | 0.0, 0.0, 0.0 |
| nsr8k | 7.0, 0.5, 7.5 | 0.0, 0.0, 0.0. `Improve` claims 70% instead |

By the rule in `find_long_stages`, that lasts until the new workers are as old as the lost ones were: a day, after a rolling upgrade on a job's second day. In one run each of 40 s after the restart, the objectives of both models were no worse than with the claim.

**Promise.** [tasks.md](../../docs/internals/tasks.md#claims) withdraws the claim only of a dive that the lost workers did not finish. These workers had finished many tasks of 0.1 s. No answer is wrong.

**Cause.** `Member::record_report` in `crates/shared/policy/src/roles.rs` takes the end of a claim as the end of a stage. The claim of `ElasticTasks::get_request` in `crates/solver/construct/src/elastic.rs` shrinks,
but stays above 0 while there is a gap. So every lost worker of such a job counts as one with an unfinished dive, whatever its lifetime.

Version 0.3.0 has the bug below a gap of 20%. The [rules for short-lived workers](short_lived_workers_keep_trivial_schedule.md) extend it: `Improve` now claims 70%,
and above a gap of 20% it does so on every second worker, also without gains. That showed on `ds`.

**Fix.** A report says whether a claim is for short tasks that each publish their result (`is_claim_incremental`). The construction sets that once the elastic relaxation is solved, while the searches claim more than its other dives.
The policy takes such a claim as the end of a stage. A worker that is lost before the end of that relaxation still counts as unfinished. The field has a default, so a worker of 0.3.0 counts as before.

**Rejected.** Leaving the elastic claim out of the report: the election of the divers and their reservation use it too.

**Leads, from the code only.** None can change an answer.

- A worker that another job preempts counts as lost. It does lose its dive, so its time in the job is the right lifetime.
- A combiner of the relaxation that claimed a dive before its election keeps that claim's start, so its loss counts as an unfinished dive. Three such losses can withdraw the claim below a gap of 20%.
  Not reproduced and not changed: those losses are also evidence for [short lifetimes](short_lived_workers_keep_trivial_schedule.md).
- Dives that follow each other without a report between them look like one long dive.

**Tests.** The test of this name, and `an_incremental_claim_is_no_unfinished_dive` in `policy`. The first version of the former counted only log lines, and failed with 12 workers on one core.
It now also waits for the end of an elastic relaxation.
