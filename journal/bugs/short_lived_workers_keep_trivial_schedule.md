# Short-lived workers kept a trivial schedule for good

**Found by** CI: `test_worker_churn_stalls_rail` had a gap of 67% after 240 s of processor time. It repeats on slower processors, and with 0.3 times the lifetimes.

**Cause.** The bound advanced, and the plan did not. Above a gap of 20%, the dives had all claims and `Improve` had none, so nothing that outlasts a worker ran. The test passed if the very first dive succeeded,
or if a later one happened to fit into a life. Later dives take over twice as long, since they have a warm-up and the cuts, and they shared their thread with message passing. More faults added to that:

- The rule for [dives that outlast the workers](../decisions/worker-churn.md) applied only below 20%. It also counted a lost combiner of the relaxation, which does not dive, as evidence that dives end. One long life, as under a passing load, hid all shorter ones.
- The role of the relaxation often fell on a worker in the middle of its dive.
- Each new holder of the root leaf gave its first 2 s to a simplex root: 10 to 30% of all thread time.
- The first tasks of the other kinds preempted a new combiner in its separation, which then began a round without cuts.

**Fix.** Only an ended claim is evidence that a dive fits, and each loss counts with its lifetime. With a poor schedule, every second short-lived worker improves it, and the others run the dive for a first solution, without message passing or the relaxation.
In a job older than 10 s, a large root shares its thread at once. First tasks precede a reserved one.

| Lifetimes, as a multiple of the test's | Processor time to the gap before, in s | After |
|---|---|---|
| 1: the test, with both builds at the same time | 45, 48, 49, 53, 60, 63, 66, 92, 121, and one failure at 240 | 39 to 60 in 14 runs, with a median of 46 |
| 0.5 | 92 | 34, 64, 78 |
| 0.35 to 0.4 | 95, 115 | 41, 75 |
| 0.3 | A gap of 67% after 120 | 63, 64, 78, 92, 121 |

On slower processors, with four runs at once on 8 cores, 16 of 49 runs failed before. Now all 64 pass, in 42 to 146 s.

**Failed attempts.**

- `Improve` first on its combiner only. Under churn, that role often falls on the combiner of the relaxation, which has no time for it.
- `Improve` first on all workers. The plan then always advances, but a descent from a trivial schedule needs 100 s to a gap of 15%, and is slow from there. A dive needs 2 s, and its result improves quickly.
  On slow processors, 8 of 25 runs still failed, with gaps of 11 to 17%.
- The fix without the rules for long lives and for the relaxation's role. All 20 runs on slow processors passed, but in 44 to 189 s.

**Wrong guess.** That the leader fails, since workers kept losing it. Those are the exclusions of a worker that keeps crashing, and cost no processor time.

**Tests.** `short_lived_processes_either_improve_a_trivial_schedule_or_run_one_dive`, `one_long_life_does_not_hide_that_no_dive_ends`, `the_relaxation_avoids_the_short_lived_process_that_dives` and `first_tasks_precede_a_reserved_one_instead_of_preempting_it` in `policy`,
`a_short_lived_process_replaces_a_poor_incumbent_by_its_shortest_dive` in `construct`, and `a_new_process_shares_the_thread_of_a_large_root_at_once_in_an_old_job` in `search`. The test of CI is unchanged.

**Limit.** If no life has room for the shortest dive, only the slow descent remains.

**Cost.** On one to three threads, a root of 20,000 rows or more that begins after 10 s of the job has a quarter of a thread from its start. Not measured.
