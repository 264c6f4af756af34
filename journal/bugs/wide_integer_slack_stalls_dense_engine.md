# A schedule of 4 jobs in whole seconds was not solved in 11 million nodes

**Found by** the core tester. With 6 binaries and bounds of 1e8, the bound stayed 0.7% below the optimum.

**Cause.** The data are integers, so the earliness and tardiness columns are declared integer, with a range of 1e8. The dense engine takes a binary within 3e-4 of an integer
for integral, which is 30,000 seconds under that big-M. It branched on the wide columns instead, one unit at a time.

**Fix.** `is_precision_sufficient` leaves a problem to the general engine if it has both a big-M row and an integer column with a finite bound above 1e4. In such a row, the coefficient of an
integer column is over 1e5 times each other one. Both limits are those of the neighbouring rules. A knapsack with many large weights has no such row. Neither has a model with two big-M terms in each row.

**Open.** With unbounded earliness and tardiness the stall remains: `test_unbounded_integer_slack_stalls_dense_engine`. Counting infinite ranges as wide solves that model in 1 node,
and each of 300 random schedules (4 to 6 jobs, big-M of 86,400 to 1e8) within 1.5 s, of which 3 now take 2 to 5 s. That change is not applied, because
`repairs_count_toward_the_work_limit_of_trials` needs the dense engine's slow search of such a schedule, and fails once its trials finish. It needs another model first.

**Test.** `test_wide_integer_slack_stalls_dense_engine`. **Cost.** Such models lose the dense engine's node rate. The 300 schedules took 18.9 s in total, and 16.2 s before, on a loaded machine.
