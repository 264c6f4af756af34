# A job with levels cannot be resumed after a cancel in the queue

**Found by** the cluster tester, in a recorded load under faults: four of 350 jobs were `cancelled` with an unproven last level and `is_resumable: false`.

**How it showed.** A job with two levels ended as `gap_limit` without an open node. `resume` queued it behind another job, and `cancel` stopped it there.
Then `resume --gap 0` failed with "has no open subproblem left", although it succeeds before that `cancel`. No fault is needed.

**Promise.** docs/user/objectives.md: `shunter resume JOB --gap 0` continues until every level is proven, and repeats a last level that has pruned with a larger gap. 0.3.0 could not repeat that level at all.

**Cause.** `has_level_left` admits the repetition only for the status `GapLimit`. A cancel in the queue replaces that status, and `is_search_conclusive` then leaves nothing to resume.

**Fix.** Under the rules of version 5, a `cancelled` or `time_limit` job also has a level left if the outcome of its last level is `GapLimit`. The cancel keeps that outcome.

**Cost.** None.

**Test.** The test of this name.
