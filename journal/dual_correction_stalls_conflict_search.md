# The dual correction stalled the conflict search of a full-size shortage

**Found by** the weekly tester, as a regression from 6810fdc. A model with 400,000 variables and too few locomotives took 123 s to end as `infeasible`, instead of 42 s.

**Cause.** The certification of the elastic problem solved an LP over the rows of all unbounded columns, to improve a bound that the conflict search does not read.
That LP does not poll the deadline of the search, and its work limit does not count the pivots of the primal simplex method.

**Fix.** The conflict search disables that LP, which 6810fdc did not have. The job takes 52 s of processor time in a build with assertions.

**Limit.** Other certifications still solve the LP, and primal pivots still do not count. Counting them would also change the slices of every race
between the simplex method and a crossover. No other model is known to stall there.

**Test.** The test of this name. **Cost.** None measured.
