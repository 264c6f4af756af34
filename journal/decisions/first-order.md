# The first-order LP engine

**Problem.** The simplex needs 7 s for a rail model of 20,000 variables, and the full size has 400,000. The bound has to
be certified, although the parking and light-engine columns have no upper bound.

**Decision.** Restarted Halpern PDHG with reflection and a constant step, as in cuPDLPx. It beats the volume algorithm
on every model tried.

## Against the volume algorithm

Commit `7ab2ac5` has the prototype: Barahona and Anbil's rules with scaled rows, not tuned further. It was given the
optimum as its target, and a cap on the unbounded columns, so its values on `rail` are not even bounds. Iterations until
the value is within 1% and 0.1%; PDHG's are certified, and checked at 200, 500, 800 and then geometric intervals.

| Model | Volume | PDHG |
|---|---:|---:|
| crew, 10,000 duties | 345, 565 | 500, 500 |
| fast0507 | 685, 1,630 | 500, 800 |
| rail 20,000, columns capped at 10 | Neither: 1.7% off after 20,000 | 2,100, 2,700 |
| rail 20,000, columns capped at 1,000 | Neither: 91% off | 2,100, 2,700 |

It is close on pure covering. On flow rows its subproblem flips every zero-cost arc between its bounds.

## Convergence

Iterations until the certified bound is within 0.1% of the LP optimum. Each row adds to the one above, unless indented.
Certification runs at geometric intervals, so counts are up to 25% late.

| Setting | rail 5,000 | rail 40,000 | crew 10,000 | fast0507 |
|---|---:|---:|---:|---:|
| Ruiz, then Pock-Chambolle | | over 23,700 | | |
| Geometric row means instead of Ruiz | 9,100 | 9,100 | 1,200 | 2,300 |
| - adapting only the rows | 7,400 | 6,000 | 800 | 2,300 |
| - adapting only the columns | 9,100 | 9,100 | 800 | 1,200 |
| Adapting both | 7,400 | 4,800 | 800 | 1,200 |
| Restart at 20% of all iterations, not 36% | 6,000 | 3,000 | 500 | 800 |
| Primal weight corrected in full, not by half | 3,800 | 3,000 | 500 | 800 |
| Restart at 15% | 3,400 | | 500 | 800 |

**Adaptive steps.** Schur's test gives valid diagonal steps for any positive magnitudes of the variables, and the
convergence bound is smallest when they are the distances to the optimum. On a rail model the flow duals are about 3,000
and the licence duals about 3, which no scaling of the matrix can know. Each restart therefore moves the magnitudes
halfway to the last epoch's movement. Rates from 0.25 to 0.8 and floors from 0.1 to 1 made little difference.

**Ruiz equilibration was harmful**, with 1, 4 or 10 passes. The likely reason is that it balances rows by their largest
entry, here a working time in minutes, and so distorts the duty columns. The stage was removed.

**Still slow:** probably the long chains of parking arcs, since the smallest rail model needs the most iterations. A tridiagonal
dual metric along them could help, and was not tried.

## Certified bounds without upper bounds

Implied bounds for the open columns are about 100,000, so any wrong-signed reduced cost ruins the bound. The repair moves
one dual per violation and follows the violations that this causes away from their source, which on a network is label
correcting and does not depend on row signs. Early on it costs more than the duals' own error: at full size the bound
trails the dual estimate by 4% after 1,200 iterations, by 0.5% after 3,400 and by 0.03% after 5,100.

## Memory traffic

- **Single precision around a double-precision anchor.** Each restart shifts the problem to its anchor, so rounding is
  relative to the movement, and restarts act as iterative refinement. Residuals of 1e-9 are reached.
- **4 bytes per entry.** The steps carry the scaling, so the matrix keeps its small integers, packed beside the index.
  Padding is under 1% at full size.

A full-size iteration moves about 37 MB and gathers 5.4 million values. At 0.5 ns per entry, the rate of a model that fits
in the cache, one thread would need 2.7 ms.

| Change | Threads | Best ms per iteration, before | After |
|---|---:|---:|---:|
| Rows and columns ordered by breadth-first clusters | 1 | 7.4 | 5.3 |
| Prefetching the entries, smaller sorting window | 1 | 5.3 | 4.0 |
| Each thread keeps its share of the blocks | 8 | 1.7, 1.4, 1.6 | 1.3, 2.3, 1.2 |

These are from a VM at load 35 to 60, so the last change is not clearly a gain.

## The working set

Eight threads were only 3 times faster than one. On an 8-core VM, a plain sum reads 48 to 100 GB/s from memory and 370 to
420 GB/s from 40 MB split over the threads, against 22 GB/s on one thread. So the cores have separate caches, and an
iteration at 15 to 25 GB/s is not limited by bandwidth. The likely limit is the latency of gathering values that another
core has just written. Prefetching each task's source lines made it no faster (1.96 against 1.52 ms), and was removed.

What helped is doing less. A column at a bound, or a slack row, is left out while its margin exceeds 1.5 times what the
recent movement could change. At full size that leaves 1.2 to 1.4 million of 5.5 million entries, and an iteration takes
0.39 ms instead of 1.5 to 2.0 ms. Evaluation and certification use the whole problem, so a wrong guess only costs time.
The earlier objection, a rebuild of 200 iterations, fell to about 50: the order is kept, the parts are built in parallel,
and lengths are counted in matrix order (45 ms to 20 ms).

Seconds on one thread to a tolerance of 1e-5, the range of two machines:

| Margin factor | rail 20,000 | rail 60,000 | partition | connection | roster |
|---|---:|---:|---:|---:|---:|
| No working set | 2.0 | 6.6 to 7.7 | 0.56 to 0.91 | 0.66 to 1.1 | 1.4 to 1.5 |
| 1 | 0.7 | 2.7 to 4.1 | 0.27 | 0.27 | 0.85 |
| 2, with fewer rebuilds (one machine) | 0.76 | 2.5 | 0.28 | 0.29 | 0.63 |
| 4 (one machine) | 0.92 | 3.5 | 0.41 | 0.41 | 0.80 |

## Threads that poll

32 threads are slower than 12, and one suspect was the time to wake a sleeping thread twice per
iteration. During a batch the threads therefore poll for tasks. Iterations in a fixed time on 8-core VMs, three
alternating runs each; more than 8 threads were not measured again on a quiet machine.

| Case | Sleeping | Polling |
|---|---:|---:|
| Full size, 8 threads, fast machine | 7,860 to 9,460 | 6,350 to 9,890 |
| The same machine at another time | 5,240 to 6,010 | 5,080 to 5,100 |
| Full size, slow machine | 2,960 to 3,100 | 3,100 to 3,230 |
| Full size, oversubscribed host | 800 to 1,400 | 1,850 to 3,170 |
| 60,000 variables, 6 threads, fast machine | 21,200 to 21,600 | 22,100 to 25,000 |
| 60,000 variables, slow machine | 7,300 to 9,800 | 8,700 to 10,800 |

So waking was not the main limit at full size. The change stays for the other rows.

## A team instead of a pool

The pool spawned one task per thread for each of the two loops of an iteration, locked a mutex for each claim, and
waited for every one of those tasks. The team claims with one atomic operation and waits only for claimed work.
Certification is serial and takes 40 to 130 ms, so it now runs less often on many threads, and skips the repair that keeps
losing. Together they give 1.5 times the iterations on 8 threads; we did not time them apart.

**Roofline.** The working set has about 2 x 1.3 million entries. At 0.5 ns each, 8 cores need 0.16 ms an iteration, and
32 cores 0.04 ms. Its 15 MB fit the last-level cache, so bandwidth does not limit it. We measure 0.63 ms on 8 cores: 54% is
the products, 7% the updates, 16% evaluation and rebuilding, and about 8% is serial. With that serial time, 32 cores could
reach at most 3 times the rate of 8. No idle 32-core machine was available. Under a load of 30, 32 threads ran 1.5 times
the iterations of 4. Around each round, dividing the rows, selecting cuts and rebuilding take about 1 s more on one thread.

## 32 threads

Iterations per second of the `thread_scaling` example on an otherwise idle machine with 32 virtual cores, three runs each.
A loop without memory traffic is 1.85 times slower there on 16 or 32 threads than on 4. So pairs of them probably share a
core, and the limit for 32 over 4 threads is about 4.3.

| Each row adds to the one above | 4 threads | 16 | 32 |
|---|---:|---:|---:|
| Certification beside the iterations; no lock for each task | 677 to 758 | 1,937 to 2,000 | 2,312 to 2,353 |
| Shares of equal work, long rows spread out, delayed stealing (the host was busier from here on) | 602 to 669 | 1,782 to 1,885 | 1,981 to 2,225 |
| Threads never yield | | | 1,592 to 2,260 |
| Each task prefetches the cache lines of its source | 681 to 754 | 1,965 to 1,974 | 2,373 to 2,643 |
| The final code: prefetching, and threads that yield (a later run) | 622 to 749 | 1,758 to 1,824 | 1,758 to 2,133 |

- The first share of the rows had 3.4 times the mean work. Balancing it left the ratio at 3.3, so stealing had already hidden that.
- Each of 32 threads reads about 1,500 lines that other cores have just written, and owns 300. Prefetching them had not helped
  on 8 cores with one cache; there it now won 6 of 8 noisy pairs.
- The final code did not repeat the gain of prefetching on 32 threads. The host had other load in each run, so we cannot tell
  whether that or the yielding is the cause. Threads that never yield would take the cores of a shared machine.
- With the fastest row, the iterations alone are 3.9 times faster on 32 threads than on 4. Evaluation is 3.4 times faster, and
  restarts with their rebuilding 2.4 times. Those two stream the whole problem from memory, and take a fifth of the time.
- **Wrong guess:** that a better order would halve those lines. Merging rows by their shared columns, level by level, saved
  about 10% of them for 0.6 s of setup, and nothing from groups of 4 or 16 rows. A network in space and time has a large surface.

## Rounds of cuts

The same 10 to 12 rounds of cuts were replayed with 1,500 iterations each, at 50,000 variables. Mean bound from round 4 on,
against the former settings:

| Change | rail | consist | hiring | roster | integrated |
|---|---:|---:|---:|---:|---:|
| 2,200 iterations, for scale | +97 | +191 | +187 | +145 | +14 |
| Movement floor of 0.6 instead of 0.3 | +69 | -766 | +110 | +157 | -1 |
| New rows undo 30% of the adaptation | +115 | -716 | +136 | +148 | +10 |
| Three times the magnitude for new rows | +5 | +201 | -34 | +50 | -3 |
| First epochs as after 1,500 iterations | +25 | -154 | +65 | +99 | +3 |
| All four, undoing 10% (chosen) | +123 | -123 | +221 | +229 | +6 |
| Half the primal weight at each restart | -377 | -2,754 | +85 | -200 | -469 |

A cold solve keeps the lower floor, which is ahead after 2,000 iterations on `integrated` (14.7 against 13.4 million).
Extending a round while its bound lags changed little on seven full-size formulations, and gained 0.07% on `connection` in 60 s.

- **Wrong guess:** that the bound lags because the repair moves the duals of long rows. Penalizing those moves changed
  under 0.1%. The duals themselves are noisy for 1,000 iterations after new cuts, with or without the working set.
- In a long cold solve of the full-size rail LP, the primal weight swings by a factor of 80 and the bound stands still from
  4,000 to 18,000 iterations. Damping its updates cures that, but slows the first 5,000 iterations and did not help the
  rounds of cuts, so it was left out.

## Columns without implied bounds

buildingenergy had no bound, because its objective limits none of its unbounded columns. A reduced cost of exactly 0 is
then not enough, since its rounding error counts. Shrinking the duals, which gives columns with a cost some slack, did not
help alone. With a repair that overshoots too, the bound is within 0.6% of the primal objective after 20 s.

## Against an interior point method

| | rail | consist | hiring | integrated | roster |
|---|---:|---:|---:|---:|---:|
| 50,000 variables: HiGHS's interior point method with crossover, CPU seconds | 29 | 16 | | | |
| - this engine to 1e-6 | 3.6 | 1.5 | | | |
| Full size: entries of the factor (faer, AMD order), millions | 610 | 31 | 400 | 260 | 470 |
| - operations of one factorization, billions | 3,400 | 10 | 1,700 | 840 | 2,800 |

At 50 factorizations a solve and an assumed 300 billion operations a second on 8 cores, one full-size solve takes 2 to 9
minutes and 2 to 5 GB, before cuts and with no warm start for the next round. Only `consist` would gain. Nested dissection
might lower these counts, and was not tried. The sparse cuts come from windows, and need no basis.

## What went wrong

Residuals relative to the norm of all right-hand sides declared trento1 converged at the starting point, because a few
sides are huge. Convergence now also needs the componentwise residual to be below the square root of the tolerance.
