# Crew and rail generators

## Problem

The models must always be feasible, have no planted optimum, and take HiGHS from seconds to minutes at
3,000 to 10,000 duties and 1,000 to 5,000 rail variables.

## Duty pool

At full size there are only 7 duties per train. I expected independent random duties at that density to
fit together badly, and did not build that variant. The pool is the union of randomized greedy schedules,
sorted by name. Feasibility does not rest on any of them: it comes from agency drivers, nightly light
engine moves and leasing, and a test builds that plan and verifies it.

For the next week, duties that became illegal are replaced by new ones on the changed trains. Drawing the
pool again would have renamed almost every duty.

## Calibration

HiGHS 1.16.1, one thread, loaded machine, one run per seed. The first geometry had hubs 70 minutes apart.
It gave 3.5 trains per duty and 2.4 million nonzeros at full size; 50 minutes and 7 duties per train instead
of 6 give 2.7 million. Longer duties made the crew models much harder: at 3,000 duties and 15 per train,
from 7 and 20 s to gaps of 1 to 3% at 15 s.

| Duties per train | 3,000 duties | 6,000 duties | 10,000 duties |
|---:|---:|---:|---:|
| 15 | over 15 s | | |
| 30 | 3.2 s | 17 s | gaps of 0.3% and 0.6% at 300 s |
| 50 | 0.1 s, 0.3 s | 2.7 s, 4.8 s | 23 s |

The row count decides the hardness far more than the duty count: about 208 rows took 17 to 23 s at 30 and at
50 duties per train. The default is 30. With 50, one small timetable ran out of distinct legal duties.

## Knapsack presets

I first sized them from the dense probe (10 x 100 in 0.8 s). The search was 4 to 20 times faster than that,
and the seed matters more than the size: 10 x 220 took 0.04 to 5.9 s, 10 x 250 took 2 to 64 s, and
10 x 300 took 99 s or more.

## Oracle for random MIPs

Enumeration with a rational criss-cross simplex took 10 ms per model. Mixed models dominated, so they get a
sixteenth of the integer points: 2 ms. HiGHS agrees on 2,993 of 3,000 models. The other 7 have
1e10 coefficients: in 6, the rounded HiGHS solution violates a row, and in one HiGHS reports infeasibility
although the oracle's point passes the verifier.
