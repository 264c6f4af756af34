# `--stall-time` never stopped the proof of an earlier level

**Found by** the review tester.

**How it showed.** With a proven last level, the job ran to its time limit with `stalled_seconds` 0.

**Cause.** The stall was measured on the last level, where `0 > 0.99 * 0` is false, so every command counted as a gain.

**Fix.** Once the last level has a result, the stall is that of the level that the job searches, from the last switch on. An unchanged distance is a stall.

**Tests.** `test_stall_time_ignored_with_unproven_level`.
