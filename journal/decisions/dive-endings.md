# The end of a dive, and its way into the job

## Problem

Whole jobs at full size on 32 cores (commit `a679cd47`, instances with seed 11, one run each) showed that good dives did not become schedules.

| Model | First dive | What followed | Gap at 90 s |
|---|---|---|---:|
| `refueling` | 7.4% from the bound at 36 s, 30 violated rows | Five runs of the chains failed, and each lost all its progress | 12.4% |
| `consist` | 18 s | Sub-MIPs worked on rows that they cannot repair, so the schedule came at 33 s | 4.4% at 60 s |
| `roster` | 2.6% at 40 s | 18 vehicles above the fleet limits stayed | 13.4% |
| `partition`, `districts` | 37 and 29 s | Excesses stayed | 1.27%, 14.7% |

Other figures are single runs on a loaded machine unless stated, on inputs that were used for tuning. An *imbalance* is a violated row of a stock chain: a station
ends the week with a vehicle too many or too few. Its partner can be ten stations away, so it is the hardest violation to repair.

## Skipping decided factors

Over half of the sweeps of a dive came after most tables had frozen. A factor now skips one sweep for each 30 bits of its margin, up to 10.

| Variant | Result |
|---|---|
| Skips in the equilibrium too, at 15 bits | 0.3 to 0.7% worse at 50,000 variables |
| Only in the dive, at 30 bits; four dives at 50,000 | The same scores. `consist` 1.08 s instead of 1.45, `refueling` 1.8 s instead of 3.5 |
| The same at full size: the last 290 sweeps of `refueling`, from one shared state | 6 s instead of 24, but **28 imbalances instead of 6** |
| And a message that jumps by a tenth of a conflict makes both of its factors due | 11 s, 22 imbalances |
| And five times the reinforcement from a progress of 1.1 | 8 s, 8 imbalances |
| And a coupling that grows at 0.03 instead of 0.1 | 10 s, 8 imbalances, and a score 0.14% lower |

**Wrong guess:** that 50,000 variables show what skipping costs. Imbalances there are few and close together.
The likely reason for the reinforcement: all inputs of a frustrated chain are equally saturated, so its answer cancels the beliefs of the whole station. The fields then restore the old decisions, and
a skipped table had collected a sixth of them. The present values are 0.04 and five. With four dives at 50,000, values around them were 0.2% better than before on `refueling`, and 0.1 to 0.2% worse on `consist`.

## Fleets without a margin

The expected fleet meets its reserve of 4% until the tables freeze, and then jumps above the limit.

| Full-size `roster` | Excess | Score |
|---|---:|---:|
| Reserve 4%, fading | 16 | 17,210,000 |
| 10%, fading, and three times the gain of the price | 1 | 17,287,000 |
| The same, fading half as fast | 0 | 17,285,000 |
| 20% | 0 | 17,356,000 |

A reserve of 10% costs `consist` 0.9%, so only the dive after an excess of 2% and three vehicles has it, and one diver in four. Chains repaired such a `roster` dive in under a second.
Three jobs on 6 threads had 2.65% at 100 s, 3.11% at 80 s and 2.73% at 85 s. In the first, the new plan waited 28 s behind the old one, so a plan whose excess resists the chains now yields at once.
On `partition`, 13 vehicles remained at the highest price.

## The repair

Chains now start beside the sub-MIPs, and a run that stalls keeps its independent parts. On 4 threads, from full-size dives:

| Plan | First schedule | Loss then | Later |
|---|---:|---:|---|
| `consist`, 11 violated rows | 1.6 s | 0.45% | 0.14% at 20 s |
| `refueling`, 20 rows with 10 imbalances, which three single runs had failed on | 10.6 s | 0.85% | 0.05% at 35 s |

Both losses are against the objective of the infeasible plan. The `refueling` plan needed the chains that mind the costs less. Those succeeded in one of three single runs, and lost 1.8%.
Keeping the parts of a failed run gained nothing there: in 9 such runs, no repaired row was independent of the others.
With soft budgets the quick chains exceeded 332 small ones, so a run now gets one of the two freedoms.

The first version deadlocked: it polled its context under a lock that the pool takes for the demand.

## Long equilibria

On 1,000 cores, the dives of `refueling` after 400 sweeps scored 39.8 to 40.2 million, and most of those after 600 or more 40.2 to 41.8 million. The price of a row that is no fleet rose without end,
and the cost of a conflict rose with it from 167 to 352 bits. Now only fleets count there. At a constant 150 bits, 800 sweeps gave 40.35 million with 7 violated rows, so **a second cause remains**.
Less extrapolation gave 40.30 million, and prices that stay near their duals 40.17. In a job with the present code, the first dive scored 40.06 million, and the second 41.21.

## The first dive

On a worker with 8 threads in a cluster of 125 (commit `0942e1cb`), full-size `consist` took 1.1 s for the LP, 1.4 s for the graph, 1.7 s for 250 sweeps toward the equilibrium, and 2.3 s for the dive: 6.5 s instead of 19.
Most of that gain is from having the whole worker. **Wrong guess:** that memory limits a sweep. One core takes 5 ms at 50,000 variables and 42 ms at full size, so the estimate of 14 ms in
[dive-equilibrium.md](dive-equilibrium.md) ignores the real limit. The profile is flat: about a third each in the chains and the tables, and an eighth in gathering messages.

## What failed

| Attempt | Result |
|---|---|
| Freezing in zones, from the outside toward one factor, so that a surplus can always move to an undecided neighbour | Full size: 37 imbalances on `refueling`, 4 to 12 on `consist`, and fleet excesses of 14 and 23 on `roster` and `partition`. No gain, for up to twice the sweeps |
| A coupling that grows at 0.4; half the step; 0.6 or 2 times the cost of a conflict at the end | 21 to 73 imbalances |
| Region dives with a price of 6,000 on each violation | In 12 s, the total violation of `roster` fell from 29 to 24 at best |
| Stocks under a capacity that is a column, which gives `held_out_d` its chains | The dive was 6% above the schedule of a 2-thread job of 60 s, at 50,000 variables. Not adopted |
| A whole dive with a bias toward last week's plan, `rail` 50,000 | 1,303,000 to 1,332,000, rising with the bias, against 1,299,000 without. With 3% of the trains changed, keeping the plan costs more than it saves |
