# A parameter such as 2/3 cut off the optimum in Pyomo

**Found by** the tester of the fix of `pyomo_quotient_of_epoch_times_cuts_off_optimum`, which made it more frequent.

**How it showed.** An integer `x <= (2193343203 * share - 1462228781.3) / 0.1`, with the mutable parameter `share = 2 / 3`, had the maximum 206 instead of 207.

**Cause.** The plugin repeats the side's arithmetic in decimal, and took 0.6666666666666666 as an exact decimal. Large factors amplified its error beyond that of the binary result.

**Fix.** A number with over 13 digits that equals a short fraction is read as that fraction. If a row has any other such number, its quotients and functions keep Pyomo's value.

**Rejected.** Keeping Pyomo's value for every number with over 13 digits removes the regression, but not the older errors. Wrong sides among random rows with six formulas and seven units:

| Version | Wrong |
|---|---|
| Only sums and products in decimal | 444 |
| Quotients and functions too | 129 |
| Pyomo's value for all long numbers | 170 |
| Fractions | 0 |

**Test.** `test_pyomo_computed_parameter_cuts_off_optimum.py`.
