# Timestamps with microseconds cut off the optimum in Pyomo

**Found by** the tester of the request fixes, as a regression of the fix of `pyomo_computed_parameter_cuts_off_optimum`.

**How it showed.** An integer `x <= (1791778877.5155 - 1791778875.7355) / 0.01`, with mutable parameters, had the maximum 177 instead of 178.

**Cause.** Every number with over 13 digits counted as rounded, so the quotient kept Pyomo's binary value.

**Fix.** The whole side is first computed in decimal. An integer result is taken, whatever the digits of its inputs.

**Test.** The test of this name.
