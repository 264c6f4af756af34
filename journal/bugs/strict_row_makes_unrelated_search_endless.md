# A strict row kept an unrelated search from ending

`strict_row_makes_unrelated_search_endless`, found by the tester of the progress fixes.

**Symptoms.** Four unbounded integers were solved in 5 nodes. With the unrelated row `share + flag >= 0.150001`, the gap stayed at 1.81%.

**Cause.** The integers have a ray of zero cost, which only the full presolve removes. A model with a strict inequality was presolved
without dual reductions.

**Fix.** The same as for `epsilon_bound_stalls_unrelated_model`, which was already in place when this was reported: such a model is presolved
fully, with its exact rows magnified. See [solution-acceptance.md](../decisions/solution-acceptance.md).

**Test.** The test of that name. **Cost.** No further one.
