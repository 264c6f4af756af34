# A suspected regression of `--relax-rows` was variation between runs

**Found by** the core tester. At full size, the `--relax-rows 'power_*'` step of the weekly example had a gap of 12.8% in one run, against 5.1% for 6533434.

These runs used release builds side by side, with 2 threads each on a loaded machine.

| Variables | Time | Gaps of 6533434 | Gaps of e1645f2 |
|---|---|---|---|
| 10,000, model seeds 1 to 4 | 10 s | 0.85, 0.40, 0.20, 0.89% | 0.47, 0.48, 0.45, 0.96% |
| 40,000, model seeds 1 to 4 | 25 s | 1.05, 1.05, 3.61, 1.90% | 1.26, 2.92, 3.10, 0.94% |
| 400,000, `--seed 2` | 200 s | 12.67% | 4.11% |

The gap falls by several points at once, so the end of a short run decides the comparison. A further full-size pair had 3.55% for 6533434 and
7.06% after 240 s, but the second build had debug assertions.

**Wrong guess.** The large penalties might make solutions inexact, so that they are refused or wait for a re-solve. Neither full-size run of the new code logged a
rejected point, and none of 396 samples of one run had a re-solve thread.

**Cost.** The LP that chooses the default penalty delays the first solution by 1 to 2 s. No code changed.
