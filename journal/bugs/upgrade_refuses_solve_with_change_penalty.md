# A stored job of 0.2.0 with a change penalty refuses its own command

**Found by** the levels tester.

**How it showed.** A local solve of 0.2.0 had decimal costs and `--change-penalty 0.7`. The same command now ends with "holds the solve of a different model". Version 0.3.0 accepts it.
18 of 200 seeds of `tests/numerics` showed it.

**Promise.** The same `--data-dir` resumes, and a job that the upgrade keeps continues its tree.

**Cause.** Such a job has no `submission_hash`, so `rebuild_model` builds its model again and compares the two. A penalty is now folded into the costs only if that is exact, so they differ.

**Fix.** With the same penalty, `rebuild_model` compares the models without the charges: the user's costs, the reference, and all other columns and rows (`is_equal_without_change_penalty`).
That needs no copy of the earlier folding rule. It cannot restore a lost blob of such a job, and it still refuses a job with levels if their terms differ.

**Test.** `test_upgrade_refuses_solve_with_change_penalty`. `test_changed_input_is_refused` changes the penalty, a cost, a side, a bound and the start.
