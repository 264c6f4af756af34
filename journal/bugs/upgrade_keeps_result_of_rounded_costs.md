# The upgrade kept results that rounded costs made wrong

**Found by** the reader of the documents. The fixer of the solver had noted the last row.

**How it showed.** Six jobs of 0.3.0 kept their answers, without a warning. The solver had been fixed for each, but the check of stored jobs had not followed.

| Bug | Kept | New job | Rule that withdraws it |
|---|---|---|---|
| [Merged costs](merged_costs_exclude_own_optimum.md) | `cutoff` | `optimal` | Cutoff |
| The same, in a count | 6 | 10 | Cutoff |
| [Bound beyond the cutoff](cutoff_bound_skips_lattice_point.md) | -0.667 | -1 | Cutoff |
| [Tie of decimals](tie_of_shortest_decimals_changes_number.md) | 2.7 | 2.8 | Constant |
| [Moved penalty](moved_penalty_absorbs_small_cost.md) | 0.009 | 0 | Lattice |
| [Huge step](huge_lattice_step_rounds_threshold.md) | 6.5 | 6.4 | Lattice |

**Fix.** One rule on magnitudes does not suffice: the third model has four binaries with costs of 1/3.

- Cutoff: the test for numbers of over 15 digits, which applied to counts from before 0.3.0, applies to each count with a cutoff, and to each cutoff without a solution.
- Constant: a fractional objective constant is one of the terms that may cancel.
- Lattice: `may_have_inexact_lattice` tests the stored lattice and the costs that equations can move. An active job restarts, and so is presolved again.

**Cost.** All three are bounds, so some jobs with such numbers lose a correct result. That includes a job with costs in thirds and a cutoff that has no solution yet.

**Tests.** `test_upgrade_keeps_result_of_rounded_costs` and `lattice_is_inexact_with_a_huge_step_or_a_rounded_offset`.
