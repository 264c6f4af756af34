# The audit checker refuted an optimum with Unix timestamps

**Found by** the operator tester.

**How it showed.** With times near 1.8e9 at a cost of 35, the checker computed the objective 676.6666655 for a reported 676.6666639, and refuted the job.

**Cause.** The solver evaluates a solution at its binary values, and the checker at their shortest decimals, which differ by up to 1.2e-7 at that size.

**Fix.** The checker allows for exactly that difference of each value, times its cost. It is 0 for integers below 2^53.

**Test.** The test of this name.
