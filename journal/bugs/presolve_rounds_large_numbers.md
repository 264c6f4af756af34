# Rounding errors of presolve changed optima and counts from 1e11 on

**Found by** a developer, who read the reductions for the mistake of [the switching binary](indicator_equation_gives_wrong_optimum.md), and compared
small random models with numbers from 1e9 to 1e15 with an enumeration in rational arithmetic.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `switched_column` | Optimum -3 instead of -6 | `find_switch` subtracted its tolerance from a coefficient of 3e11, which rounding undid | Both coefficients and that difference are rounded downward |
| `replaceable_column` | Optimum 1 instead of -7 | A shortfall of 1e14 + 0.003 became 1e14, so one binary seemed to satisfy the row | The shortfall is rounded upward |
| `scaled_coefficient` | Optimum 1 instead of -1 | 6720 times 400000000000.007 rounds to an integer, so the scaled row was another one | A number with up to 5 decimal places is tested in integer arithmetic |
| `zero_cost_ray` | Optimum 1 instead of 0 | A change of 1 along a ray counted as 0 beside terms of 1e14 | A change above the feasibility tolerance is never 0 |
| `scaled_side` | Count 3 instead of 2; in another model a false `infeasible` | The scaled side was rounded outward, which admitted integers that the verifier refuses | An integer side is scaled in integer arithmetic |
| `singleton_row` | Count 3 instead of 2 | A row of one integer column was replaced by a bound that was rounded outward | Numbers with up to 5 decimal places are divided in integer arithmetic |
| `tightened_coefficient` | A failed count; in another model 4 instead of 6 | The excess of 3e14 + 0.007 lost its fraction, and the row then looked redundant | An inaccurate excess tightens nothing |

| 18,000 seeds of the random models | Wrong optimum, count or `infeasible` |
|---|---|
| Before | 7 |
| After | 0 |

Not counted are objectives below the exact one in models with continuous columns, whose rows allow the rounding error of their terms. They were not examined one by one.
About one in 1,000 of the models that mix numbers from 1e14 on with fractions ends as `failed` or at its time limit, before and after.

**Suspected, but not shown.** The tests `is_integer(value / pivot)` of implied integers and substitutions hold for any quotient from 2^52 on, and the objective lattice
moves costs without an error bound. No model gave a wrong answer, so they are unchanged. Symmetry detection and cost totals were not read.

**Cost.** A reduction is lost where it depended on the rounding. Speed was not measured.

**Tests.** `test_presolve_rounds_large_numbers.py`.
