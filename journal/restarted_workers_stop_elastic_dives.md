# One restart of three workers stops the elastic dives (open)

**Found by** the tester of the worker fixes, from the code.

**How it showed.** Three one-thread workers ran a crew model for 20 s, and were replaced once, after SIGTERM or SIGKILL. The table has the thread-seconds of `Construct` on each worker.

| Model | First workers, in 20 s | New workers, in 16 s |
|---|---|---|
| t1722 | 4.2, 5.6, 6.1 | 0.0, 0.0, 0.0 |
| nsr8k | 7.0, 0.5, 7.5 | 0.0, 0.0, 0.0. `Improve` claims 70% instead |

By the rule in `find_long_stages`, that lasts until the new workers are as old as the lost ones were: a day, after a rolling upgrade on a job's second day. The effect on the objective was not measured.

**Promise.** [tasks.md](../docs/tasks.md#claims) withdraws the claim only of a dive that the lost workers did not finish. These workers had finished many tasks of 0.1 s. No answer is wrong.

**Cause.** `Member::record_report` in `crates/policy/src/roles.rs` takes the end of a claim as the end of a stage. The claim of `ElasticTasks::get_request` in `crates/construct/src/elastic.rs` shrinks,
but stays above 0 while there is a gap. So every lost worker of such a job counts as one with an unfinished dive, whatever its lifetime.

Version 0.3.0 has the bug below a gap of 20%. The [rules for short-lived workers](short_lived_workers_keep_trivial_schedule.md) extend it: `Improve` now claims 70%,
and above a gap of 20% it does so on every second worker, also without gains. That showed on `ds`.

**Test.** The test of this name, which is expected to fail.
