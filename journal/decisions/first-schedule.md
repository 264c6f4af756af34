# The time to the first schedule

## Problem

A weekly model of 400,000 variables should have a schedule 5 s after its submit. With 8 threads on a loaded machine, six of nine formulations
had none after 22 s. On 1,000 cores, `consist` reached its first repair 12.7 s after the start of its search.

That is the time of a dive on one thread: 8 to 15 s for 2,200 to 2,600 iterations. Message passing, the relaxation and the dive all claimed threads, and
the claims were scaled down together. The dive also waited up to 3 s for the first round of the relaxation.

## Decisions

- Before there is a solution, the dive claims 90% of its process, and does not wait for the relaxation.
- The first dive of each method has no warm-up after its 320 cold iterations, and starts at five times the penalty. It reaches its first repair after 1,200 iterations.
- The leader makes a greedy pass in place of its test of the origin. The cover of `generate pairings --trips 4000` has a solution 0.3 s after its submit, before 8 s of presolve.

| Feasibility dive and repair, one loaded thread, single runs | Before | With 960 iterations |
|---|---:|---:|
| `rail` | 11.9 s | 6.4 s |
| `consist` | 22.1 s | 14.0 s |
| `roster`, `refueling` | Over 25 s | Over 20 s |

## On 1,000 cores

One run each, with 125 workers: `consist` had a schedule after 9.8 s instead of 18.7 s, rail03 after 5.0 s and `refueling` after 13.8 s. On `consist`, the searches started after
4 s, the dives took 1.6 to 2.1 s, and the first successful repair 2.9 s.

Of the first repairs, 59 of 100 ended after 0.6 s with nearly all of their 7,000 to 10,000 violations. That did not recur on one machine, with any style or thread count. The likely cause is the
first published iterate, whose bound is negative: its reduced costs priced the moves. A first repair now ignores duals from before the first round. **This is not confirmed in a cluster.**
The other repairs timed out with about 200 violations while they still progressed, so their timeout is now a third of the dive's time instead of an eighth.

## A dive that starts too early

Without the wait, the first dive on rail03 started from an infeasible iterate and then repeated the relaxation with a long warm-up. On 4 loaded threads it held three of them for 67 s, and the first round
ended after 45 s. A single process now skips that warm-up, and later quick dives wait for the first round. Once the job has a solution and that round, a failed dive that began without it starts again.
Continuations of a repair with one violated row then kept the feasibility dive waiting for 28 s, so that dive now goes first.

## What failed

- **Tuning.** 515 random settings at 50,000 variables, and 74 at full size, varied the epochs, the penalties, the primal weight, the margin and the weights of the repair.
  Most values changed the time by under 10%. Margins of 13 to 25% suit `consist` and `refueling`, and anything above 10% harms `partition`, so the processes use several.
- **Wrong guess:** that the dive was the long part. On `consist` it takes 4 s and the repair 10 s, of which 7 s remove an excess of 190 locomotives. The repair spends the whole margin on its
  first, easy rows, because a fleet row costs nothing until it is violated. `roster` and `partition` end in the same way.
- **Potentials only for the last 500 violations** did not combine the strengths of the two styles: rail03 took 18.5 s, against 5.0 s with potentials throughout.
- On a machine whose memory was saturated by other work, 8 threads made the dive 2.4 times and the repair 2 times faster than one.

## Where it ended

The target of 5 s is missed. Single runs of `solve` on 8 threads at a load average of 70 on 32 cores, in seconds from the start of the command, with seed 1 of each formulation:

| Model | Search starts | First schedule | Before |
|---|---:|---:|---:|
| `integrated` | 3.5 | 7.4 | 19.8 |
| `rail` | 3.1 | 7.6 | None in 22 |
| `connection` | 5.8 | 8.4 | 16.8 |
| `partition` | 4.4 | 15.3 | None in 22 |
| `consist` | 2.4 | 20.4 | None in 22 |
| `roster`, `refueling`, `districts` | 3.2 to 3.9 | None in 22 | None in 22 |

The gains include the [order of claims](thread-placement.md). Untried: a min-cost flow for the excess of a fleet, and dives on the original model during presolve.

## The thread budget of a wide process

On 32 threads `districts` had its first schedule after 45 to 51 s, where `d1d5aa71` needed 20 to 26 s. A log on 26 threads confirmed the cause. The relaxation, message passing and the
repair of plans [share the rank](dedicated-divers.md) of the construction, which got 8 threads but started three dives and a repair of the origin. The careful dive came last, and got what they left.

The attempts now divide the threads that the claims give to the construction. A careful dive claims 90%, and the other attempts keep two threads each.

`solve --threads 26` at a load average of 25 to 60 on 32 cores, 400,000 variables, seed 11 (`consist`: 1). Each entry is one run: the first schedule, then the gap.

| Variant | `districts` | `integrated` | `roster` | `consist` |
|---|---|---|---|---|
| Before (`85bda4a8`) | None in 30 s | 9.0 s; 1.6% at 23 s | 16 s and 15 s; 2.8% at 22 s | 9.2 s; 7.5% at 21 s |
| One lane, careful dive first, claim of 60% | None in 30 s | 12 s; 7.0% at 22 s | | |
| Budget; message passing ranks lower until a solution exists | 29 s; 6.4% at 40 s | 17 s; 0.25% at 25 s | 8.3 s, but 38% at 18 s; **none in 22 s** | 5.9 s; 7.4% at 25 s |
| Budget, claim of 90%; message passing ranks lower during the repair of a plan | 22 s; 7.8% at 36 s | 6.6 s; 0.82% at 24 s | **None in 20 s**; 8.8 s, 3.0% at 19 s | 6.6 s; 7.5% at 20 s |
| **Budget, claim of 90%** (kept) | 13 s; 9.1% at 36 s | 5.2 s; 2.2% at 22 s | 16 s; 2.95% at 20 s | |

Both changes of the ranks were dropped, because `roster` gets its first good schedule from message passing. The spread between runs is as large as most differences here, and on `integrated` the
old code also had a fast run. After its first schedule, `districts` stays at 6 to 9%: the next careful dive has 4 to 8 threads. Restarting a dive from a later relaxation is untried.
