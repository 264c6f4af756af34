# The violations of many rows undid a margin of 1e-5

**Found by** the numbers tester, as a regression of the [wider rays](cutoff_improves_optimum_of_rounded_batches.md).

**How it showed.** With 12 depots and `sum flow >= 0.00001`, the optimum had every depot closed. A chain of 12 tasks met a deadline of 23.99999 with a length of 24.
Narrower rays had the same fault from about twice as many terms.

**Cause.** A ray covered 9.9e-7 on each row and bound, which added up to the margin. The completion then used that tolerance, since a margin with 5 places gave no strict rule.

**Fix.**

- A ray covers 9.9e-7 only if one of its rows, or a bound of their columns, has a number with 6 to 12 places. Any other ray covers 5e-7.
- A model with a margin of 1e-5 or 1e-4, whose other numbers have at most 3 places, has a strict inequality (`has_wide_margin`). That holds for any number of terms,
  if its continuous coefficients multiply a violation by less than 10.

**Failed attempts.** Without that last condition, `tolerance_rule` failed on 2 of 600 models, such as `3000 x <= -0.00001`, which a single violation of 4e-9 makes feasible.
With the wide cover for every ray that has a number of over 5 places, 4 of the 5 cases stayed wrong, probably through the full-precision numbers of cuts and presolve.

**Still open.** In a model with other numbers of over 3 places, with larger coefficients, or with a margin such as 2e-5, violations of 5e-7 on enough rows still add up to the margin (`test_many_rows_undo_margin_in_rounded_model`).
The data do not tell such a side from a rounded number. A model with sides such as 52.999998 keeps the wide rays and their cost: one with 112 columns was `infeasible` in 0.2 s with narrow rays, and now has no result
(`test_wider_ray_stalls_infeasible_model`).

**Tests.** `test_wider_ray_undoes_strict_inequality.py`, `ray_without_rounded_numbers_covers_half_the_tolerance` and `wide_margin_requires_other_numbers_with_at_most_three_places`.

**Cost.** One more pass over the rows of a ray (not measured).

**Also open.** The wide rays do not close every case that they were meant for. One blend with 18 columns ends at 1850.88, as in 6533434, and at 1682.89 from a start that
uses violations of 9.9e-7 (`test_start_improves_optimum_of_rounded_blend`). With narrow rays, the search happened to find that plan. The cause was not traced.
