# A large coefficient turned the tolerance into a large gain

**Found by** the progress tester. A lot-sizing model with cancelling prices of 5e10 in a cost row ended as `optimal` near 3, where the exact
optimum is 715. The solution violated one row by 3.2e-8.

The kind is much wider. With `flow <= 1e7 share` and `share <= open`, a closed depot ships 10 units. Commit ab15947 had a wrong optimum on 44 of 80
facility location models with six such links, among them a chain of three factors of at most 1,000.

**Cause.** The integer values have no exactly feasible completion, so the solution kept its violation, as one of a model with rounded numbers does.

**Fix.** In a model whose coefficients multiply a violation by 10,000 or more, the rule for strict inequalities applies *if any solution meets it*.
That condition depends on the model alone, so every worker reaches the same answer, and `infeasible` still covers half the tolerance.

- The first accepted solution answers it, so most such models search as before.
- A leaf that needs the answer earlier runs a search for any such solution, without the objective and the cutoff (`nested_search.rs`).
- After the first refusal, rays cover only what long numbers explain. A node whose LP solution is integral and does not close it is solved in
  rational arithmetic (`general/exact_node.rs`).
- Under the rule, a long coefficient gives its row 1e-6 per unit of its column, up to 1e-6. So `share <= 0.333333333 open` is exact at `open` = 0.

`check` first kept accepting the point, and the rule also refused rounded capacities. [Both are fixed](amplification_rule_disagrees_with_check.md).

| Attempt | Result |
|---|---|
| The strict rule for every model with a continuous coefficient above 1e6 | 715, but models that are feasible only within 5e-7 became `infeasible` (seeds 19 and 47 of `perturbed_models`) |
| A second search with the tolerance, after a strict one has found nothing | Not built: the reported bound would fall from infinity |
| Decide the condition in presolve | Not built: it needs a work limit, so the size would decide the status |
| The condition and the narrow rays, without the rational node | 4 of 60,000 planted models timed out. Their refused points lie within the primal tolerance, so they were met leaf by leaf |
| The whole tolerance for each row with a long number | 17 of the 80 models stayed wrong, through `0.333333333 share <= open` and its like |

**Limits.** The chains are those of one spanning forest. A row with a long side keeps its whole tolerance, since the rounding of that side is unknown.

**Cost.** A thread that needs the answer searches for it until the job has a solution, and that search has no checkpoints.

**Tests.** `test_solution_gains_from_tolerance_in_cost_row`, and `amplified_tolerance.rs` and `tolerance_rule` in `crates/solver/search/tests`.
