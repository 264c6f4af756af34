# A partial `--fix` lost its strict threshold if the other variables could be 0

**Found by** a tester of the [fix for fixed thresholds](fixed_threshold_is_undone.md). 6533434 has the same optimum.

**How it showed.** With `limit` fixed at 0.150001, a profit model was `optimal` at 999.85 instead of 899.85, with both `share >= limit` and `share <= 0.15`.

**Cause.** A fixing counted as a complete solution whenever it passed the verifier with 0 for the other variables. That holds for most partial fixings of a model with optional decisions.

**Fix.** A job ignores fixed margins only if that point also breaks the strict rule. Otherwise the rule accepts the point, so it cannot make the job infeasible.
100 such models with random thresholds, half with a complete fixing, have the right optimum.

**Limit.** A partial fixing whose point with zeros itself needs the tolerance is the same file as a complete solution that `check` accepts, and is treated as one.

**Cost.** An affected job has another model hash than before. A stored job keeps its rule.

**Test.** `test_fixed_threshold_is_undone_if_zero_is_feasible`.
