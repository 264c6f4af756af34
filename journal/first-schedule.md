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
