# Fixing a job's own solution forgives a violation below 1e-6 (open)

**Found by** the round trips of [another fix](own_solution_with_short_value_cannot_be_fixed.md). The reader of the documents noticed that the guarantees had been narrowed to match, so their sentence is restored.

**How it showed.** With `x >= 1` relaxed at 1,000,000 and `3000000 x <= 2999999`, the optimum is 1.333333. With `--fix` of that solution, it is 0.9999997.

**Cause.** The long fixed value gives the relaxed row an allowance that covers the violation, so the file does not count as a violating solution (docs/guarantees.md, Relaxed rows).

**Attempt.** Counting such a row as missed made the file list its zeros. `check` then forgave the violation, and the objective still fell.

**Next attempt,** not made. The file states the objective with the charge, which tells it from another solver's rounded solution wherever the charge exceeds the optimality tolerance.

**Test.** `test_fixing_forgives_small_violation`, which is expected to fail.
