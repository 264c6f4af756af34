# `compare` calls a job `better` than the same model without its start

**Found by** the tester of the clients, in 10 of 518 random models with levels and continuous variables. All ten have rounded or long numbers.

**How it showed.** A model of three variables has two objectives and the side 20.3333333333333. It is submitted twice, the second time with `--start-job`. Both jobs are `optimal`, and the verdict is `better`.

| Job | First level | Cost | Bound of the cost |
|---|---|---|---|
| Without a start | 5.333333323 | 7,799.9996004 | 7,799.9995926 |
| With the plan of that job | 5.333334322 | 7,799.9992008 | 7,799.9991930 |

**Promise.** M7: the verdict is on the optima, and both jobs have one model. A31: a start changes no answer by more than the tolerance, which is a fiftieth of this difference.
Version 0.3.0 gives 7,800 twice, and `equal`, so this is a regression.

**Cause.** The first plan uses the margin of its limit, which is the optimality tolerance. As a start it therefore proves the first level at once, and the new limit adds the margin again.
This is the [known dependence on a start](start_changes_optimum_of_later_level.md), but it needs no second plan: the job's own one is at that distance. `judge_ranges`
(crates/interface/api/src/service/verdict.rs) takes the two first levels as equal, and compares the later ones exactly, although they hold under different limits.

**Fix.** [The margin counts from the best point with the plan's integer values](own_start_is_beyond_its_cutoff.md).

**Test.** `test_compare_calls_repeated_job_better`.
