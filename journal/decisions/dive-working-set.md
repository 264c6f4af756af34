# A working set for the dive, and what the careful dive waits for

## Problem

On formulations without message passing, the careful dive closes most of the gap, and came after 75 to 110 s. On full-size `held_out_c` an iteration
moves about 50 MB, and 96% of the dive's time was the two products and their updates. Its regions began only after the level had risen, and kept every continuous column,
so on this model they never began.

Figures are single runs on a heavily loaded machine unless stated. Searches of settings used random combinations on ten formulations at 50,000 variables with seed 1,
`held_out_c` and `held_out_d` among them, and a regression of the logarithms. Their effects are uncertain by 3 to 5 points. Those runs had no sub-MIPs.

## The working set

Every 140 iterations the dive prices all columns and rows, and rebuilds its matrices on those that can move. A column is left out if its reduced cost and its pull
exceed a multiple of the recent movement of its duals. A row is left out if it has no dual, and a slack above the expected movement of its columns. This replaces the regions.

| Change | Gain by itself |
|---|---|
| The working set against all columns, 100 runs | 51% less work, and the same gap |
| Full-size `held_out_c`, one thread, to the end of the first phase, with the changes below | 37 s against 70 s |
| Margins of 0.3 instead of 2 expected movements for the columns | 15% less work, but a gap that is 20% larger |
| A set that lasts 240 or 400 instead of 120 iterations | None |
| A dual radius of 1 instead of 30 | None |
| No second matrix for the absolute values; flow shares only for fractional switches; parallel setup; rows without costs in their blocks | Not timed apart |

- **Wrong guess:** that a tenth of the matrix would remain. A third to a half does: fractional regions keep moving their duals, and stocks and times are always active.
- A feasibility dive gains almost nothing, because without costs nearly every column is interior.
- On 8 threads a rebuild takes 31 to 72 ms, about a fifth of the time. Its profile is flat.
- The step sizes for cuts from `cut-step-sizes.md` gave 2 to 3% of the gap in 101 runs, which is noise. Not kept.

## The schedule

| Setting | Gap | Work |
|---|---:|---:|
| Phases of 50 instead of 25 epochs | -12% | +7% |
| A stall after 150 instead of 75 epochs | -7% | +5% |
| A shared pull of 0.8 to 0.9 instead of 0.47 levels; three searches | -8, -1, -4% | -1, +3, -8% |
| Epochs of 45 instead of 30 iterations; 55 instead of 34 | -9%; 0 | +20%; +31% |
| Ten further constants of the penalties | Their values stayed the best, or within the noise | |

**A mistake:** longer phases went in with the old stall limit. Full-size `held_out_c` then stalled after two of them, with 5,700 columns unsettled and 13% above the bound.
Both lengths are now part of the schedule.

## The waiting was longer than the dive

| Observation | Decision |
|---|---|
| A quick dive ran for 88 s, and another was polished for 28 s, while the careful one was due | A due careful dive ends both |
| Round 3 has nine tenths of the gain of five rounds of cuts on `held_out_c`, and comes 30 s earlier on 8 threads | The dive starts there. Further divers start at rounds 2, 5 and 1 |
| Without a solution, no careful dive started | It starts once the feasibility dive has had its turn |
| On triptim3 a quick dive held the only threads for 11 s, and the feasibility dive never began | Dives take turns after a failed repair. Without a minimum length of a turn, a small timetable lost its first solution |
| On `roster` the repair ends 3 and 4 vehicles above two fleet limits, and a billion further visits do not remove that | The dive ends, and the next starts at once with a margin of 6%. That gave 5.4% above the bound; 3% had no result in 120 s |

Whole jobs are in `docs/internals/construction.md`.

## What failed

- **Widening the margin of the exceeded fleets within the stalled dive.** At a price that outbids the stiff pulls, the unsettled columns rose from 3,000 to 16,000 in one phase.
- **Projecting a stalled repair** onto the relaxation, by 12 epochs without costs, and repairing again. Single traces were convincing: 17, 13, 6, 4, 4, 1 and 0 violated rows on `districts`.
  In 136 runs the median work was unchanged, and `partition` got a longer tail. Resetting the weights after a projection made it worse.
- **Tuning the first dives again**, in 387 runs: no setting gained over about a fifth, and none did so on both kinds of dive. A later first repair helped in one search and lost in the next.

## The first schedule is still late

`consist` on 1,000 cores at commit `05fb7e2`, in seconds:

| Upload, parse, replication | Presolve | Its commit and distribution | Dive | Repair |
|---:|---:|---:|---:|---:|
| 1.9 | 1.3 | 1.0 to 1.4 | 1.9 to 2.7 | About 2.6 |

The repair is the longest stage on fewer workers. On full-size `refueling` it removes 97% of the violations in 20 million visits. The other 1,000 are flow rows, take 330 million, and waste 500 vehicles,
because the weight of the costs has decayed by then. A min-cost flow for that stage is still untried.

In one process of 32 threads, the source plans its attempts for all threads but gets 7 to 10, so four or five attempts have two each. That is the likely cause of the
26 and 51 s on `integrated` and `districts` with seed 11. The next step is to derive the lanes from the granted threads.
