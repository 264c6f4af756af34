# The upgrade kept an optimum of 0.2.0 beyond its cutoff

**Found by** the second operator tester, as a lead.

**How it showed.** With `--cutoff 1234567.8899999994`, 0.2.0 ended as `optimal` at 1,234,567.89, and the upgrade kept that. Later versions end as `cutoff`.
A count with `--cutoff 64.99999999999997` kept the points of cost 65: 3 instead of 1. A script gets such a cutoff from a floating-point sum.

**Cause.** 0.2.0 allowed for the rounding error of each number with over 15 digits, the cutoff included. The upgrade's test did not look at the cutoff.

**Fix.** A job from before 0.3.0 is retired if its solution is beyond its cutoff by the present rule. A count stores only one point, which can be within
the cutoff, so it is also retired if its cutoff, a cost or the constant has over 15 digits.

**Cost.** Such a count is repeated even if it was right. **Test.** The test of this name, on five directories of 0.2.0, of which two keep their result.
