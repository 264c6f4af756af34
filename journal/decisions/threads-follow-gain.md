# Threads follow gain

## Problem

On 512 cores, rail03 had its optimal plan after 66 s, and heuristics still took 77% of 570 s. timtab2 kept a plan 2.5% above the optimum for 52 minutes, while they had 7%.
One thread had up to ten times the gap of two threads on the same core.

The [earlier policy](thread-placement.md) had 78 constants, five orders of claims, and a base weight for each kind with cases for the tree. Its tests missed 33 of 49 doubled constants.
Its last commit is the parent of "Divide the threads by one rule on measured gain".

## Decision

The gain of a search grows with about the logarithm of its effort: `a * ln(T)`. The marginal gains `a / T` are equal when `T` is proportional to `a`, and `a` is what the search gains while the
job's age grows by a fixed factor. So time is proportional to the gain in a window that is a share of the age. [Tasks](../../docs/internals/tasks.md#allocation) describes the result.
The kinds and the heuristics of the tree use it. The policy now has 50 constants. The rule and the placement have 18, where there were 49. Doubling any of 17 of them failed a test, and the last one has a test too.

Three things cannot be measured, and remain as priors: the claims of the sources for work that gains only at its end, the chance that a tree ends the job, and the rounds of cuts, which are sequential.

## Options

Unless a row says otherwise, the runs shared a loaded machine. A ratio is a geometric mean of final gaps, new over old, with the standard error of its logarithm.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Proportional to what | The gain over the square root of the time share | The rate, as before: its fixed point is `sqrt(a)`, so a kind with 1% of the gain keeps 10% of the threads. The gain alone: a kind at its floor needs several windows to recover. Both by calculation only |
| Claims that exceed the threads | They leave the product of their complements, and divide the rest by their odds | Ranks: five orders. Together only the highest one: the neighbourhood search then ran in the first seconds of a later level on two threads, improved the earlier level by 2 in 99,666 every 5 to 8 s, and each time restarted the relaxation, so the job had no bound. Claims as absolute expected gains (not run): polishing a trivial plan would outvote the dive that replaces it |
| The relaxation | At least 40% while it leads and there is no tree | A claim of 25% like any other: it had 20 to 40% of 16 threads instead of 25 to 43%, and the bound of `consist` came later |
| The simplex root of a small model | A claim | A reservation: 0.75 of one thread rounds to a whole urgent one. neos-3656078-kumeu then ran nothing else for 20 s, and other models repaid that debt with 10 s without a tree |
| A new plan of another kind | The neighbourhood search gets half its gain | Nothing: beside the claims it had no turn for 20 s on one thread, and the medium week ended at 1.5% and 2.2% in two of four runs on half a core. With the credit, nine seeds of 30 s had 0.92 times the gap, which is within the noise |
| Tasks on one thread | Always | Only until the first solution, as before: see below |
| The heuristics of the tree | The rule | Counting successes, as before, so that a gain of 1e-9 earned as much as one of half the gap. Old over new, interleaved on one thread, 24 models, two seeds, 15 s: time 1.09 ± 0.09, gap 1.02 ± 0.13. That is no measured gain |
| The neighbourhoods | Their own bandit stays | The rule on two levels, families and then sizes. On 16 quiet threads, six models, two seeds and 40 s, the old bandit had 0.84 ± 0.10 times its gap. The commit "Try the rule for the neighbourhoods" has it. It lacked the smoothing over adjacent sizes and the extra time for untried dives |

### One thread

25 models, two seeds, 20 s, not interleaved: with the tasks, the time was 0.50 ± 0.39 times the old one on the 5 models that finish, and the gap 0.50 ± 0.37 on the others. A few models make that:

| Model | Before | After |
|---|---|---|
| A planning team's medium week | 7.1%, 8.8% | 0.46%, 0.58% |
| Dispatching with big-M rows | 98%, 86% | Optimal in 2.8 s, 3.7 s |
| neos-662469 | 41%, 40% | 0.03%, 0.02% |
| swath3, which only needs nodes | 1.7%, 8.7% | 9.6%, 8.9% |

Those runs had an earlier form of the rule, with a window of 25% and half the credit for a proof. On 16 threads that form starved the slow tree of germanrr (5 to 44 nodes instead of 36 to 78), so
the window is now 15%, and a small gap earns the credit too.

## Results

Against the earlier policy at the same state of the solver, alternating on a quiet machine. On 32 threads, with one seed, the gap is 0.96 ± 0.05 times the old one: no loss, and no gain either.

| Model | Seconds | Before | After |
|---|--:|--:|--:|
| `consist`, 400,000 variables | 28 | 3.57% | 3.02% |
| `rail` | 28 | 4.38% | 4.50% |
| `refueling` | 28 | 7.03% | 7.46% |
| dc1c | 18 | 0.90% | 1.02% |
| germanrr | 18 | 0.27% | 0.22% |
| dolom1 | 18 | 0.73% | 0.67% |

On one thread, ten held-out models, three seeds and 18 s: 13 of 30 runs finish instead of 8. The time is 0.65 ± 0.34 times the old one on the six models that some run solves. On the other four, the final
gap is 0.89 ± 0.15 times the old one, and the mean gap over the run 1.13 ± 0.10 times. dc1c is among them, although the 16-thread runs had used it.

One thread against two on the same core, six seeds, before the credit for new plans: the medium week has 0.26 to 0.95% against 0.28 to 0.60% after 60 s, or 1.09 times the gap. With half the processor time and four seeds
it had twice the gap. The dispatching model takes 3.9 to 5.2 s against 2.0 to 5.3 s.

## Wrong guesses

- **That the tasks only had to be allowed on one thread.** The lift-and-project windows did not count their pivots, so 1.5 s on the work clock took 5 s, and separation had 70% of the thread. The table of methods showed it.
- **That early gains predict later ones.** Gains of the plan fall far faster than the logarithm, while those of the bound follow it. A long window therefore favours the heuristics.
- **That one seed on 25 models resolves anything.** neos-662469 and dolom1 end at either 40 to 90% or under 2%, by whether one dive succeeds in time. Each moves the mean by a third.

## What remains

1. The 32-thread comparison needs two more seeds and runs of minutes: the evidence of the problem is from late in a run. Nothing here ran on more threads, except in simulation. Compare `policy.min_round_share` at 0.4 and 0.75 on 128 cores or more: the regions had up to 82% there before.
2. The claims are still tuned in five sources. The trial of `Satisfy` takes 15 to 35% of the first 20 s on two threads on most models, and dives take 30 to 40% of a full-size run. Let the policy discount a claim by what the kind's earlier claims have gained.
3. The bandit of the neighbourhoods, the portfolio of the construction, the scores of the separators, the accounts of `Satisfy` and the budget of the decomposition have rules of their own.
4. The plan of timtab2 needs a different attempt, not a larger share. No method was added for it. Attempts grow with the age and with the calls, as before.
5. `Share::claim_rank` and `Report::window_node_count` exist only for protocol version 5.
6. A small gain on an earlier objective level discards the relaxation of the later one, although its bound still holds. A policy can only make that rare.
