# One-thread solves differed with a gap or a start

**Found by** the promises tester. With one seed, `--gap 0.03` wrote a plan of 53,287.5 or of 53,442.5, and a start that needs a repair gave two
plans. Status, bound and node count varied too. The developer of the progress fixes saw `p0201` report 481 nodes, or 0.

**Causes.** The thread is deterministic, but these events followed the clock.

| Event | Fix |
|---|---|
| The root leaf, a pending start and the values of an accepted start arrived during the search | The thread waits for them |
| The thread searched on while the result that ends the job was being committed | It pauses in the first such state |
| A solution ended the job with the bound and the node count of the last periodic checkpoint | A checkpoint commits before that solution is reported |
| The root closed before its job had added its nodes to the statistics | The dense and knapsack proofs add them first |
| A racer withholds its node count until it wins | The checkpoint that ends the job includes it |
| A racer with one open node was asked to share in the middle of a slice | The thread ignores that until another worker has taken a node |

This applies to a run that begins at the root while the cluster has one thread (`SingleThreadRun`), below 20,000 rows. A wait ends after 5 s,
or once the worker is suspended or shares its tree. The search then goes on as on several threads, so a lost message cannot block it.

**Rejected.** Stopping the pool at the gap cannot be undone if the worker loses the root. Refusing later solutions would leave their nodes undecided.

**Test.** `test_one_thread_solve_differs_with_gap_or_start.py` compares plan, status, bound and node count.

**Cost.** One more commit before the last solution. A first worker can wait 5 s if a second one takes the root or the start from it.
