# `solve` refused rounded capacities, and `check` accepted what `solve` refused

**Found by** the exact tester and the last tester of the earlier fixes. It was a regression of
[the rule for amplified violations](solution_gains_from_tolerance_in_cost_row.md).

**How it showed.** Facility location models whose capacity is a rounded share of the total demand ended 2 to 34% above 6533434, even with 12 digits.
`check` accepted the better point.

**Causes.**

- Only numbers with over 5 decimal *places* counted as rounded. A capacity of 1638373.01587 has 12 digits and 5 places, so it had to hold exactly.
- `check` did not apply the rule at all.

**Fix.**

- If a number has over 5 significant *digits*, every row and bound keeps a relative tolerance. It is 1e-5, the rounding error of 6 digits, divided by the
  model's amplification relative to its sides, bounds and integer coefficients. So it is near 1e-6 for demands and capacities of one magnitude, and 0 where
  `flow <= 1e7 share` meets a demand of 5. It scales with the terms of the row, so a closed depot has none. Rays and rational nodes cover it.
- `check` applies the rule to the linear model that a job would have. If the point breaks it, a solve without the objective decides whether any solution meets it.

| Attempt | Result |
|---|---|
| Componentwise backward error alone, without the forest and the search | Not built. It depends on the origin of each variable: with `flow + 1e7 unused <= 1e7` and `unused + open >= 1`, a closed depot ships 5 units at a backward error of 5e-7. The cost row of the first bug is of that kind |
| Drop "if any solution meets the rule" | Not built. `infeasible` would no longer cover half the tolerance, as in `unrelated_padding_does_not_make_integer_data_infeasible` |
| Exempt models whose relative amplification is small | Not built. With a demand of 1,000,001 and a capacity of 1e6, a closed depot would ship the last unit |
| Let rays cover the whole tolerance in such models | `test_solution_gains_from_tolerance_in_cost_row` did not end in 50 s |
| Always complete with the relative tolerance | Planted seed 3788 timed out in rational arithmetic. It is now used only where long numbers explain too little |
| Keep the magnified rows in the search that decides the rule | That search missed the solutions that need the relative tolerance, and a closed depot shipped |
| Let rays cover half the relative tolerance, as they do the absolute one | 1 of 623 random models ended 37% above a point that `check` accepts |
| Let `check` complete an inexact point by its LP | Over 20 s on 12,000 columns. A nearby point takes 0.09 s |

Of 280 random facility models with rounded capacities, 34 ended above 6533434 before the fix, and 2 after it. Those have 6 digits, and `check` refuses the better point.

**Regressions of this fix**, found by the numbers tester:

| Name | Cause | Fix |
|---|---|---|
| `rounded_capacity_fails_facility_job` | With 2,000 shares, the leaf that needs the tolerance had a bound 470 below its solution, and its rational solve gave no result in 7 s. The job ended as `failed` | `pool/inexact_leaf.rs` proves by certified rays that the leaf has no exact point, and completes it in floating point. The job takes 0.4 s |
| `rounded_capacity_violates_every_demand` | The point of the widened LP now met the rule, so it kept violations of 6e-7 where 1.4e-8 suffices | `spare_tolerance.rs` gives it its least violation |
| `check_of_rounded_solution_solves_large_lp` | `check` solved the LP of an inexact point | The nearby point, as above |
| `check_refuses_solution_of_fixed_job` | The job decided the rule on the model with its fixings | [It now decides without them](fixed_job_returns_point_that_check_refuses.md) |

**Limits.** One relative tolerance serves the whole model, so an unrelated big-M can remove it. `solve` and `check` then both take the capacity as exact.

**Cost.** For a point that breaks the rule, `check` takes as long as the search for a first solution.

**Tests.** Those of `test_amplification_rule_disagrees_with_check.py` and `amplified_tolerance.rs`.
