# Step sizes for cuts, and what else limits the bound

**Problem.** On 1,000 cores a round of `consist` took 15 s, of which its LP had 6.4 s, at 5 ms an iteration. The plan was a faster kernel, or an LP on several machines.

**Finding.** The LP was not slow but unconverged. After 800 iterations its primal objective was 0.6 to 1.2% above the Lagrangian, round after round. With 3,000 iterations
the same separation gave a bound of 754,460 instead of 753,060, which is worth a doubling of its time. In the median fractional column, the cuts took 97% of the sum that sets the
step size, so the flow rows worked at a thirtieth of their speed.

**Decision.** A cut starts with the magnitude `1.2 / (largest coefficient * sqrt(length))`, and no longer with that of a row of the model. The adaptation forgets half as fast.
Rounds have 500 to 600 iterations, and the first one 1,000.

Figures are single runs with 20,000 variables and seed 1, unless stated. Replays add recorded cuts with fixed iteration counts, so they do not depend on the machine.

## The magnitudes

Six recorded rounds of `consist` with three divisions, 800 iterations each. With 3,000 iterations, the old rule ends at 754,847.

| Magnitude of a cut | Bound of round 3 | Round 6 | Primal objective over the Lagrangian |
|---|---:|---:|---:|
| Inverse geometric mean of its coefficients (before) | 748,736 | 753,106 | 0.61% |
| - a quarter of that | 749,272 | 753,191 | 0.21% |
| - over the root of the length | 748,983 | 753,666 | 0.27% |
| Inverse largest coefficient | 749,269 | 754,361 | 0.10% |
| - over the root of the length | 749,395 | 754,390 | 0.03% |
| - - and a quarter of that | 749,875 | 754,595 | 0.00% |
| Half instead of a quarter, slower forgetting, 500 iterations (chosen) | 750,669 | 754,718 | -0.06% |

The geometric mean had favoured long cuts, whose few large coefficients then were far above 1. `rail`, `refueling`, `outsourcing` and `hiring` were already within 0.007% of their LP value
after 400 iterations, and gain nothing. A quarter costs them up to 0.008%, hence the half. A region had derived its magnitudes from its rows and cuts together, so the adaptations
that it received did not fit. It now builds its LP as the combiner does.

With new separation, six rounds and about 80 core-seconds reach 754,568 and 754,573 in two seeds, against 753,060 and 753,073. The old final bound comes after about 40.
Those runs have the short LP of a cluster. The new ones also had a limit of 48 entries on the cuts, which was later found to cost a little.

**The gain is far smaller on few threads**, where the old rounds ran up to 2,500 iterations and the LP has fewer cuts. With all changes of this entry, an untuned `consist` with 50,000 variables ends 0.03% higher on one thread and 0.10% on eight,
and is up to 0.7% behind in its first seconds; the cause of that was not found. [The benchmarks](../../docs/benchmarks/first-order.md#rounds-of-cuts) have those runs. At full size on 4 threads and with commit `0942e1cb`, `consist` is unchanged after 60 s,
and rail03 reaches -886 after 58 instead of 75 s, of which 3 s are the presolve.

Whole jobs with 50,000 variables and seed 23, on 4 threads for 45 s, one run each. Commit `6a12b1e6` also has other heuristics and another division of the threads than `a679cd47`.

| | `consist` | `rail` | `refueling` | `outsourcing` |
|---|---:|---:|---:|---:|
| Change of the bound | +0.08% | -0.03% | -0.03% | -0.01% |
| Gap before; after | 2.40%; 2.29% | 3.04%; 3.06% | 5.97%; 5.89% | 1.49%; 1.14% |

## A preconditioner for the equations: a large gain that no cheap form keeps

A prototype replaced the diagonal dual step of the equations by a solve with `A T A^T + 0.0001 D`. Iterations until the Lagrangian is within 0.05% at 50,000 variables:

| Dual step of the equations | `rail` | `consist` |
|---|---:|---:|
| Diagonal | Over 2,000 | 2,000 or more |
| Sparse LU | 400 | About 600 |
| Diagonal plus the 16 lowest eigenvectors of each connected component | 800 | Over 1,000, and no better than the diagonal |
| Diagonal plus the last dual movements | | The same |
| Additive aggregation with five levels | Over 1,000 | The same |

The exact solve also keeps the primal weight near 500, where the diagonal one runs to 40,000 and overshoots. But the gain comes from hundreds of modes, with eigenvalues from 0.002 to 0.1,
and 1,000 iterations with the factorization took 47 s on rail01, where 2,000 diagonal ones took 6 s. A Chebyshev polynomial of degree 6 gave as much on the LP with cuts as 16 times larger magnitudes of the equations, which
cost nothing. That observation led to the decision above.

On rail03, an exact solve on a spanning forest of the flow arcs left the Lagrangian at -1,220 to -1,430 after 1,800 iterations, for an LP value of -921. So the long chains alone are not its
slow mode, and neither eigenvectors nor aggregation moved it further. Its duals have to grow from a mean of 0.2 to 180, for costs below 10, against a leak of 0.0002 a row.
Its first LP still needs 9,000 to 11,000 iterations.

## What failed

| Idea | Result |
|---|---|
| **Wrong guess:** that long cuts are ballast. Those over 32 entries have 52% of the nonzeros of `consist`, and 5% of its dual weight | A limit of 32 costs it 800 after five rounds. `rail` falls from 479,106 to 477,428, and with a limit of 100 to 478,538 |
| A smaller working set: margins of a quarter or a sixteenth | 5 to 26% less work, up to three times the rebuilds, and a bound that is 200 to 800 lower |
| Dropping up to 70% instead of 25% of the cuts with small duals | 11% fewer nonzeros |
| Cold solves: a cap on the primal weight, slower increases, faster adaptation, larger steps of the equations | None was ahead on both `rail` and `consist`. The weight has to be high while the duals of the fleet limits drift |
| With four threads in a region, one that only solves its LP, or methods that stop when the solution changes | Up to three times the steps in 1.5 s, and 90 to 560 less bound |
| Windows of twice the size, longer or more cuts in them, 250 iterations a step | All on one curve of bound against time on `rail` |

## Shorter rounds

On 1,000 cores, commit `0942e1cb` had a bound of 10,030,000 on `consist` (seed 41) after 60 s and 13,000 thread-seconds of separation. Before, 10,024,000 had taken 65 s and 15,700, and 10,034,000 took 80 s.
The LP, dividing and rebuilding now took 1.0 to 2.9 s of a round instead of 1.2 to 6.4 s. Less of that reached the bound than on one machine, for two reasons. The dives had most threads in rounds 3 to 7, when 170 to 380 separated.
And the late rounds still separated for 8 s.

From a bound of 754,850, a round with 5, 10 and 34 steps in each region gains about 220, 340 and 770, the last with three divisions. A gain that grows with the power 0.43 of the time is fastest
when the separation takes about as long as the LP. A cluster therefore separates for 1.5 instead of 3 times as long. Bounds with one thread for the LP and seven for the regions:

| Factor | `consist`, 10 s | 20 s | rail01, 7 s | 14 s |
|---|---:|---:|---:|---:|
| 3 | 752,193; 753,083 | 755,240; 755,347 | -71.74 | -70.59 |
| 1.5 | 753,750; 753,498 | 755,700; 755,394 | -74.03 | -70.57 |

That factor has not run on 1,000 cores yet.

A step in a region is worth about two thirds of one on the whole LP. With the same three methods, 18 steps reach 752,243 in 18 rounds, 750,249 in 3 rounds of regions, and 751,059 if the one region is the whole
model with exact reduced costs. Sending the cuts that a region has dropped, solving its LP four times longer, and other limits on its boundary gain nothing.

## Dividing the time

Probing hulls had a fifth of the time on `rail` and no gain, through their prior share. After the first rounds, a prior is now at most three times the measured share. The time also follows the gain per second:
from recorded states, the same bound took about a fifth less time on `consist` and `refueling`, and a tenth less on `rail`. From the start of four other models it is within the noise. The square of that rate was no better.

## The limit of a round

With 11.6 million nonzeros, the two products of an iteration visit 23 million slots, a quarter of them padding, and read 108 MB. At 0.44 ns for a gathered entry, 8 cores need 1.3 ms, and at
40 GB/s they need 2.7 ms. A loaded machine took 4.7 ms, 70% of it in the products. Dense tiles of cuts would save at most half of those, which is a tenth of a round.

**An LP on several machines** was calculated and not built. An iteration needs two exchanges of boundary values, so one round trip. On 8 machines it would take 0.6 ms plus that: 2.6 ms at a
round trip of 2 ms, and 0.7 ms at 0.1 ms. That saves 1 or 2 s of the 500 iterations of a late round of 7 to 11 s, before the cost of moving the cuts to their owners, and nothing in the early rounds, whose
iterations take 0.5 to 2 ms.

## Where the gap of `refueling` is not

The rosters of a depot are a block of 250 to 700 columns. With the routes priced at the duals of the root, HiGHS raised the bounds of all twelve blocks by 21 in total, and its solutions
limit the gain to 360, or 0.02%. So the cuts have closed the rosters. The numbers of service bays stay fractional, which is worth at most 0.4%, but each side of such a split is feasible near the
point, so no local cut exists. The rest is the partition into routes. From round 5 on, a doubling of the separation adds about 0.03% on `refueling` and `rail`, and 0.2% on `consist`.
