# Message passing over patterns and stocks

## Problem

On `consist` with 20,000 variables, at least 3.0 of 4.7 points of gap were in the schedule. Larger sub-MIPs, more dives and recombination had saturated,
and additive trees and disjunctive cuts added 0.3% or less to the bound. A prototype of belief propagation got further, but it read column names,
and a full-size dive took 700 to 880 core-seconds.

Figures are raw dives on one core of a loaded machine, on the tuning instances (seed 1), before any repair. A point with violated rows
can understate its cost: one exceeded fleet limit cost 10,000 to 14,000 on `consist` 20,000. Means have 2 to 8 seeds, whose spread is about 0.4%.
Full-size figures are single runs. N is the nominal number of sweeps.

| Model | Before | Prototype | Now |
|---|---|---|---|
| `consist` 20,000 | 795,485 in 2,000 core-s | 778,533 in 37 s | 770,887, feasible, after 6 s of a 4-thread job |
| `refueling` 20,000 | 1,910,058 in 2,000 core-s | 1,910,972 in under 30 s | 1,913,000 in 2 s; 1,903,000 in 22 s; 0 to 2 violated rows |
| `consist` 400,000 | | 880 s; 10,700,675 after repair | 10,554,107 with 20 violated rows in 29 s, and about 14 s for the LP and the graph |
| `refueling` 400,000 | | 696 s; 39,880,334 after repair | 40,172,392 with 35 violated rows in 44 s, and about 18 s |
| `outsourcing` 20,000 | 2,021,379 in 80 core-s; bound 1,975,146 | | 1,995,000 with 4 violated rows in 10 s |
| `hiring` 20,000 | 1,512,981 in 80 core-s; bound 1,470,244 | | 1,477,000 with 11 violated rows in 14 s |
| `rail` 20,000 | 488,936 in 80 core-s | | 500,000 in 8 s; 488,800 in 31 s |

**Correction.** The dives in this entry miscounted their fleets, and an objective with an exceeded fleet omits about 5,900 for each further vehicle. So
10,554,107 understates the full-size result, which was about 10,690,000. [dive-equilibrium.md](dive-equilibrium.md) has the cause, and continues from here.

## Design

| Decision | Reason |
|---|---|
| One chain for each station and type | The prototype's joint diagrams had 1,200 states, and dived no better in one run. 16 stocks are one vector |
| One table for each end of a train | A table for the whole train is quadratic in its arcs |
| Spanning trees of the greatest overlap between the tables of a column | Gives the prototype's pairs of consecutive trains without knowing their order |
| Costs in terms of LP duals | Replaces the prototype's dual ascent, and prices every row without a factor |
| Reinforcement on tuples | Needs no field for each variable |
| Futures without a runtime | A task can be preempted after 0.4 s, and a stage of the build takes up to 3 s |

## The last conflicts

| Change | Result |
|---|---|
| Coupling rises above 1 at the end | `consist` 20,000: 0.8 violated rows instead of 7.2. A coupling of 1.05 throughout the second half costs `refueling` 2% |
| Marginals below 2^-40 as logarithms, instead of a clamp at 50 bits | `outsourcing`: 1 violated row instead of 6 with a limit of 800 bits, and 5.7 with 150 |
| Beliefs limited to 150 bits instead of 800 | Full-size `refueling`: 12 violated rows instead of 287. Kept |
| **Exact cycles**: a mixture over the first stock, instead of messages between both ends | Full-size `consist`: 10,674,883 with 1 violated row, instead of 10,821,602 with 17. A surplus vehicle had raised the stock by one in each sweep, unnoticed by the trains |
| Messages limited to 100 or 30 bits | 17 to 300 violated rows. A vehicle costs about 200 bits |
| A gain that grows while a fleet's error keeps its sign | 5 of 10 dives feasible instead of 2 |
| Proportional gain 15 instead of 1.4 | Best at 20,000, but the fleets oscillate by 100 vehicles at full size. Removed |
| Columns above 12 as slacks | `roster`: 22 violated rows instead of over 120. It left rows of service bays violated, which a pass over single columns is now meant to repair |

## What failed

- Removing tuples that are 12, 20 or 30 bits above the best after 60 sweeps: up to 3.5 times faster at 20,000, but up to 1% worse. At full size 30 bits saved 18% of the work.
- That and a limit of 3 typical costs on reduced costs gave 10.91 million against 10.82 at full size. The limit is now 10.
- A coupling that ends at 0.9 never converges. A step of 0.85 diverges on crew duties.
- Cooling during the dive: 100 violated rows on `refueling`.
- In 26 settings on five formulations, temperatures from 0.35 to 1.5 times the default, decaying fields, other reinforcement rates and 300 LP iterations were within the spread.
  N = 3,000 gains 0.1 to 0.4% over N = 600, and 2% on `rail`.
- **Wrong guess:** that dives could follow each other without a pause. A 2-thread job then had no solution after 15 s, because the repair got no thread, and
  a 4-thread job had a bound of 725,000 after 40 s instead of 745,000 after 20 s. `rail` 50,000 had a gap of 5.0% after 40 s. The present pauses were not measured in whole jobs.

## Open

- A full-size sweep takes 40 to 110 ms, against an estimate of 20 ms for `consist`. Before prefetching, half of the time waited for memory.
- The first stocks of a cycle are searched only within 12 bits of the best one.
- A certified bound with pricing over all patterns was not tried. The prototype suggests at most 0.4%.
