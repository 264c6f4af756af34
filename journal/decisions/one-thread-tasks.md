# Tasks on one thread

## Problem

Tasks read the clock in over 100 places, so a reproducible job ran none. `generate rail --variables 20000 --seed 1` then had no
schedule after 30 s, and a gap of 3.4% with two threads on one core.

## Options

Work limits in each task would have meant a second set of rules. Instead the clock itself counts work: kernels add estimated
nanoseconds to a thread-local counter, and every rule stays as it is.

| Input from outside | Treatment |
|---|---|
| The leader's weights | Ignored. The thread runs the policy itself, until a second thread joins |
| The commit of a solution, which cuts may assume | Adopted four reports later; the thread waits if it is late |
| The completion of a point in the background | Runs on the thread |
| A task's bound that reaches the gap | Pauses the thread |

## Results

Two runs of that model wrote the same reports of work, and had the objective 493,228 and a gap of 3.2% after 20 s. They predate
message passing. The work clock showed 15 s after 18.5 s.

- **Uncounted work stretches deadlines.** Before the separators counted theirs, 0.5 s on the work clock took 25 s, and the gap after 30 s was 6.3%.
  The decomposition still counts only its sub-MIPs and LPs.
- A small model leaves the tasks once it has a solution, so that its tree keeps the whole thread. That cost up to ten times the gap, and [no longer holds](threads-follow-gain.md#one-thread).
- The reported bound can still differ, because offers are committed by the system clock. Log messages read the clock, so another
  log level can give another plan.

## With message passing and ordered claims

`generate rail --variables 20000 --seed 7` on one core of a loaded machine, after 30 s: 3.09% and 4.07% with one thread, and 2.63% and 3.02% with two. A third seed had 5.2% after 40 s on one thread.
So one thread is still behind. It spends its first 2 to 3 s on the simplex root, and has a schedule after 2.6 to 3.9 s instead of 0.5 s. Two runs to a gap of 6% wrote identical plans.
