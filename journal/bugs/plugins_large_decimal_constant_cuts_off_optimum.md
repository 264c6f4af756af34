# Large constants and fixed integers cut off the optimum in PuLP and Pyomo

Covers `plugins_large_decimal_constant_cuts_off_optimum` and `pyomo_fixed_integers_cut_off_optimum`.

**Found by** the clients tester.

**How it showed.** `250000 z + 36025103.82 + 36061936.17 <= 73087039.99` gave `optimal` 3 instead of 4. Binary variables with such costs
did the same after `Var.fix`, and so did fixed decimals beside an epoch time, which was a regression.

**Cause.** The libraries sum constants and fixed terms in binary. The error is some ulps of the constants, but a row of integers allows only
1e-9 or 2 ulps of the side. The Pyomo plugin corrected only rows with a fixed continuous variable.

**Fix.** Pyomo keeps the expression, so the plugin sums it again in decimal. A fixed integer with a fractional term now gives its row the tolerance too.
PuLP keeps only the sum. There, and for sums that Python has made before Pyomo sees them, a computed side within 9e-7 of an integer is rounded.
Only rows with integer coefficients are rounded, since the others have a tolerance.

**Limit.** A sum that Python or PuLP has made of decimals from about 4e9 on can be off by over 9e-7. The terms are gone by then,
and the result cannot be told from a margin, so that side is the model's. `test_pulp_sum_of_billions_cuts_off_optimum.py` shows it, and is expected to fail.

No rule on the side can fix that test. `z + 8921318785.27 + 5198644321.47 <= 14120963106.74` and the strict inequality `z + 14119963106.74 + 1e-6 <= 14120963106.74`
give PuLP constraints whose fields are equal, and their optima differ.

PuLP 3 does keep the constant of the left expression. If it and the right-hand side have at most 15 digits, the plugin now subtracts them in decimal
(`test_pulp_subtracts_typed_constants_in_decimal`). Of 60,000 random rows with one constant of up to 1e12, 93 had a wrong side before, and none after.
A margin below half an ulp of such a constant is lost in Python. The error of the binary subtraction restored it by chance in about 0.1% of the rows, and no longer does.

**Tests.** `test_plugins_large_decimal_constant_cuts_off_optimum.py`, `test_pyomo_fixed_integers_cut_off_optimum.py`.

**Cost.** Pyomo rows whose side has over 13 digits are walked once more.

The clients tester also found `pyomo_zero_coefficient_beside_fixed_variable_raises`, a regression with a test of that name. The earlier correction evaluated
`0 * b` as a fixed term, and raised an error for the missing value of `b`. Such a term is now 0.

The recovery tester found three regressions of this fix. Each has a test of its name.

| Name | Cause | Fix |
|---|---|---|
| `plugins_drop_margin_of_large_side` | `5000000 - 1e-7` holds its margin only up to an ulp, so it looked computed | A common margin is recognized within half an ulp of the side |
| `pyomo_fixed_binary_drops_big_m_margin` | Fixed integers got the relative tolerance of continuous values | They get only the absolute one, since their sum is decimal |
| `pyomo_power_of_parameter_hangs` | Powers were evaluated as exact fractions, in cubic time | Only sums and products are repeated, with 40 digits |

**Later.** The open case is now [refused as ambiguous](../decisions/ambiguous-input.md).
