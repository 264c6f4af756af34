# A huge coefficient turns the tolerance into a large gain (open)

Found by the progress tester. A lot-sizing model with cancelling prices of 5e10 in a cost row ends as `optimal` near 3, where the exact
optimum is 715. The solution violates one row by 3.2e-8, and `check` accepts it.

Its integer values have no exactly feasible completion, so the solution keeps its violation, as one of a model with rounded numbers does.
The bound is too weak to refuse it.

Applying the rule for strict inequalities to every model with a continuous coefficient above 1e6 gave 715 on four seeds. But models that are
feasible only within 5e-7 then ended as `infeasible` (seeds 19 and 47 of `perturbed_models`). Keeping both needs a second search, with the
tolerance, after a strict one has found no solution.

Test: `test_solution_gains_from_tolerance_in_cost_row` in `tests/bugs`, marked as expected to fail.
