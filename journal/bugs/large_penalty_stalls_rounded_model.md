# A small rounded model stalls at the penalty 1e15

**Found by** the requests tester.

**How it shows.** With `--relax-rows '*=1e15' --relax-rows '*1=10' --threads 1`, some seeds end as `optimal` at 679.45 within 11 s. The others stay
at an objective of 5e7 to 4e8, with the valid bound 503.45. The penalty 1e6 does not stall.

| Seeds 0 to 6 | Optimal | Stalled for at least 12 s |
|---|---|---|
| f0af599 | 0, 1, 2, 5, 6 | 3 (also for 90 s), 4 |
| Current | 3, 4 | 0, 1, 2, 5, 6 |

**Cause.** Not found. The stalled objectives correspond to violations of 5e-8 to 4e-7 at that penalty. Both versions stall, and seven seeds do not show whether the rate has changed.

**Open.** No fix was tried, for lack of time.

**Test.** `test_large_penalty_stalls_rounded_model`, which is expected to fail.
