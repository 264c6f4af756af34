# The decimal subtraction of the PuLP 3 plugin cut off the optimum

**Found by** the requests tester, as a regression of [that subtraction](plugins_large_decimal_constant_cuts_off_optimum.md).

**How it showed.** `spending + 80689246.98 - 71048856.71 <= 9640535.27` was `optimal` at 144 instead of 145.

**Cause.** The computed constant 9640390.27000001 has 15 digits, so it counted as typed. The decimal side 144.99999999 then looked like a margin, and was not rounded.

**Fix.** The decimal side replaces the binary one only if it is an integer.

**Test.** The test of this name. **Cost.** None.
