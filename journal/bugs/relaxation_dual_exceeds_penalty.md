# `duals --relaxation` gave a relaxed row a dual above its penalty

**Found by** the planner tester.

**How it showed.** A row with the penalty 700 had the dual 1003.33, although the optimum rose by 700 for each unit in both directions.

**Cause.** The slack column had an upper bound that depends on the side, and that bound took a multiplier. A side that no point violates had no slack at all.

**Fix.** [The program of duals](duals_omit_penalty_of_integer_row.md) has an unbounded slack on each finite side.

**Wrong guess.** A first test with one violated row passed on 0.3.0: the slack must be forced to its bound by other rows.

**Cost.** None.

**Test.** `test_relaxation_dual_exceeds_penalty.py`, and `test_duals_match_finite_differences.py`.
