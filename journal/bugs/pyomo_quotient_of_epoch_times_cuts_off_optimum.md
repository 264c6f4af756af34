# A quotient of epoch times cut off the optimum in Pyomo

**Found by** the promises tester.

**How it showed.** An integer `x <= (end - start) / 0.1`, with mutable parameters or fixed variables 1700000030.1 and 1700000000.4, had the maximum 296 instead of 297.

**Cause.** Since the fix of `pyomo_power_of_parameter_hangs`, every function other than a sum or a product was evaluated in binary, with the sums inside it.

**Fix.** Quotients are decimal too. Other functions, such as `abs` and powers, get arguments that were computed in decimal.
`floor`, `ceil`, conditions and external functions keep Pyomo's value, since another argument could change them by more than a rounding error.

**Test.** `test_pyomo_quotient_of_epoch_times_cuts_off_optimum.py`.
