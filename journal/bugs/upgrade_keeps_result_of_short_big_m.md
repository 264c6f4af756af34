# The upgrade kept the result of a big-M or slack bound that was too small

**Found by** the upgrade tester. Version 0.3.0 solved 186 numerical cases, and this version opened their directories.

**How it showed.** The row is `7.666666666666667 shifts <= 38` with at most 6 shifts, under `--feasibility-tolerance 0`. Each of these results stays, without a warning.

| The row | Kept | A new job |
|---|---|---|
| Belongs to an indicator | `optimal` at 2,400 | 1,800 |
| The same, with `--count` | 11 | 12 |
| Has `--relax-rows hours=20` | `optimal` at 2,406.67 | 1,960 |
| Either, and all 6 shifts are needed | `infeasible` | 1,800 or 1,960 |

A job that 0.3.0 stopped at its time limit continues to the wrong optimum in this version. With a bound of 7, or with the default tolerance, the indicator's optimum is right.

**Promise.** A3, A5 and A7. docs/user/advisories.md: the upgrade restarts or retires the jobs whose stored model shows a risk.

**Cause.** The [fix of `bound_excess`](slack_bound_excludes_largest_activity.md) did not extend `judge_within_memory` in `crates/interface/api/src/service/upgraded_jobs.rs`.
The stored model has the wrong number, so it is outdated. The documents miss the bug too:

- The row of docs/user/advisories.md is in the section of commit 6533434, and not in that of 0.3.0.
- That row omits `--relax-rows` and `--count`. The journal of the fix calls the relaxed row of 0.3.0 right, which holds only with an allowance.

**Fix.** A model is outdated if an indicator or a relaxed row has no allowance, and has a long coefficient, or a long bound whose product with its coefficient is an integer in binary. The advisory has moved.

**Cost.** The derived bounds of an indicator are not stored, so each such coefficient retires a job with `--feasibility-tolerance 0`.

**Test.** The test of this name.

**In 0.3.0.** It gives these results.
