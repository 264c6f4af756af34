# `duals` subtracted the change penalty from a variable that had increased

**Found by** the planner tester.

**How it showed.** A locomotive count of cost 40, raised from 1 to 3 under `--change-penalty 100`, had the reduced cost -60 instead of 140.

**Cause.** The job folds -P into the cost, and charges 2P on an integer column, which `duals` fixed.

**Fix.** [The program of duals](duals_omit_penalty_of_integer_row.md) starts from the user's costs. The charge of a fixed variable is a constant, and its slope is added to the reduced cost. At the reference value, that is
the slope of an increase, or of a decrease at the upper bound.

**Cost.** None.

**Test.** `test_reduced_cost_has_wrong_change_penalty.py`, and `test_duals_match_finite_differences.py`.
