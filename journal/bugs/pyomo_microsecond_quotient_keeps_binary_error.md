# A Pyomo quotient of timestamps kept its binary error

**Found by** the tester of the fix of `pyomo_microsecond_timestamps_cut_off_optimum`, which covered only integer sides.

**How it showed.** An integer `2.5 x <= (1791778877.5105 - 1791778875.7355) / 0.01` had the maximum 70 instead of 71.

**Cause.** A time with over 13 digits counted as a rounded number.

**Fix.** A number with at most 6 decimal places counts as typed.

**Test.** The test of this name.
