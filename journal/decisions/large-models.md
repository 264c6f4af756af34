# Schedules for the full-size model

## Problem

The dual simplex needs 10 s for the root of `generate rail --variables 20000`, and does not finish at
400,000. Feasibility jump finds no schedule at either size. So schedules have to come from first-order
iterates and from small sub-MIPs.

Most experiments use `--variables 20000 --seed 1` (bound 478,300), which is about one twentieth of the
full model. They are single runs on 8 cores or on a loaded machine; differences under 1% are noise.

## Diving on first-order iterates

Each batch rounds the columns whose fraction is highest among the columns of their rows.

| Rule | Quick dive | Careful dive |
|---|---:|---:|
| Round up any integer column | 1,035,000 to 1,570,000 | 533,000 to 578,000 |
| Round up only columns with a range up to 8; a sub-MIP completes the rest | 934,000 to 970,000 | 543,000 to 583,000 |
| The same, with batches that do not shrink in the tail | 974,000 | 764,000 |
| Round down below a fraction of 0.15 | 875,000 | 551,000 |
| Round down below 0.3 | 648,000 | 541,000 |
| Round down below 0.45 | 608,000 | 536,000 |
| Round down below 0.55 | infeasible | 577,000, infeasible |

- **Wrong guess:** that a covering model wants every rounding to go up. An unconverged iterate has
  small noise everywhere. On unbounded parking arcs the roundings then never end: at full size the
  objective passed 39 million, four times the bound. On duties each one adds a whole duty.
- Three times the iterations for each batch changed nothing; smaller batches helped a little.
- Building a solver for each batch took most of the time at full size. Keeping it until 30% of its
  entries are fixed gives the same quality (550,000 against 552,000).
- 31 solver threads made the quick dive slower than 8 (28 s against 11 s), hence the limit of 12.

## Neighbourhoods

| Change | Effect |
|---|---|
| Neighbourhood search as one of the pool's scheduled heuristics | It got 0.8 s of 160 thread-seconds. It now has threads of its own |
| Balls of equal edge lengths | A half to a twentieth of the gain per work of the other two shapes in three of four runs. Removed |
| Row classes | Flow rows alone gave the highest rate while the schedule had surplus locomotives |
| Root cuts as rows of the sub-MIP | 518,000 against 502,000 after 40 s. Removed |
| The start as the sub-MIP's incumbent, with nested RINS | 497,000 against 501,000 after 40 s |
| Budgeted flip search on choice rows | A similar rate to sub-MIPs of the same size. Kept as one of the strategies |
| Bandit that treats an untried strategy as the best | Spent 90% of the time on large sub-MIPs while small ones gained 100 times faster |
| Bandit that discounts at each attempt | Never left the small sizes, because their failures were forgotten |

A sub-MIP's root ran up to 8 times past its work limit, so each now also has a deadline. One run hung
in a sub-MIP and ignored the stop request; it did not recur in later runs, and the cause is unknown.

With the locomotives of a 511,000 schedule fixed, the general solver takes the whole crew part to
500,700 in 12 s; with the crews fixed, it takes the locomotives to 503,800. So both parts lose about
equally, and whole submodels gain where small neighbourhoods have stalled.

## Repair

- Elastic sub-MIPs from the origin did not reach feasibility in 45 s. A surplus and a shortage of
  locomotives lie further apart than a neighbourhood reaches.
- On next week's full-size model they took 5,005 violated rows to 231 in 12 s and then stalled. Freeing
  all wide columns at once did not help there: each such attempt ended without an applied move.
- A dive that keeps the plan's unaffected decisions gives a schedule 8.6 s after submit, 7% above last
  week's cost.

## Not built

A tree on first-order bounds, cuts shared between processes, and merging of many workers' differences
in the leader.

## A run without a schedule

One of two 300 s runs on seed 1001 ended without any schedule, with all threads busy. Its first bound
came 25 s late, which suggests a quick dive that went infeasible and a repair that never finished. A
running repair also blocked the careful dive. Dives now repeat while there is no incumbent. Three
further runs did not reproduce the failure, so this diagnosis is unconfirmed.

## An easy root on few threads

A vertex cover of 48,000 rows with a small knapsack block has a simplex root of under a second. Four
threads race that root, and proved the optimum in 1.5 s. Three threads took 78 s, because they first
waited for the cuts and the neighbourhoods to stall, and one thread had not finished after 60 s.

A pool with fewer than four threads now tries the simplex root for 2 s first: 14 s on one thread, and
9 s on two. A hard root costs those 2 s, and an easy one is solved twice. Single runs on loaded cores.
