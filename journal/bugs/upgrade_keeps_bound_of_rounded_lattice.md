# The upgrade kept four kinds of false bounds and cutoffs

**Found by** the fixer of the upgrade's check, from the lead that the last solver fixes had not extended it. Version 0.3.0 solved the numerical cases and 1,750 generated models,
each also with a cutoff at and just below its optimum, and as a count. The present version opened those 6,500 directories.

**How it showed.** Of 142 wrong results, 15 stayed without a warning. So did the bound of the first case below, which only its exact optimum refutes.

| Bug | Kept | Optimum | Rule that withdraws it |
|---|---|---|---|
| [Deviation of long costs](small_cost_deviation_lifts_bound.md) | The bound 2.3857142857142835 | 2.3857142857132856 | Long costs |
| [Decimal offset](decimal_offset_passes_for_binary_fraction.md), with a cutoff | The bound -2.7998 | -2.8 | Offset |
| [Absorbed constant](moved_penalty_absorbs_objective_constant.md), through an inequality | The bound -16, with the cutoff -16.998 | -16.997 | [The derived lattice](upgrade_keeps_lattice_of_scaled_penalty.md) |
| A completion that is worse than its presolved bound, with a cutoff | `cutoff` at 0, with the bound 1 | 0 | Row |

**Cause.** The check had no rule for the first two. It tested the rounding error of a row only for a count or a solution, but 0.3.0 also closed a leaf whose completion missed the cutoff.

**Fix.** None of the 142 is kept.

- Long costs: a lattice is withdrawn if terms can cancel, and the exact deviations of the original costs from their multiples of the step can lower an objective by over 1e-15 of it.
- Offset: it is withdrawn if the two versions of the cutoff rule round a bound differently.
- Row: the test also applies to a cutoff without a solution.

**Rejected.** Requiring that the derived offset equals the stored one exactly. Presolve complements binaries, so the costs of most reduced models can cancel, and noise such as 0.30000000000000004 would restart an ordinary job.
Six public and generated models whose costs were multiplied by 1.1 in binary keep their results.

**Cost.** All three are bounds, so some correct results are withdrawn: 273 instead of 243 of the 645 of the numerical cases, and 504 instead of 278 of 837 with long costs that cancel on wide integers.

**Tests.** The test of this name, `long_costs_make_a_lattice_inexact_only_if_they_cancel` and `lattice_is_inexact_with_a_huge_step_or_a_rounded_offset`.
