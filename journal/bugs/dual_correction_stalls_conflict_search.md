# The dual correction stalled the conflict search of a full-size shortage

**Found by** the weekly tester, as a regression from 6810fdc. A model with 400,000 variables and too few locomotives took 123 s to end as `infeasible`, instead of 42 s.

**Cause.** The certification of the elastic problem solved an LP over the rows of all unbounded columns, to improve a bound that the conflict search does not read.
That LP does not poll the deadline of the search, and its work limit does not count the pricing of the primal simplex method.

**Fix.** The conflict search disables that LP, which 6810fdc did not have. The job takes 52 s of processor time in a build with assertions.

**The work limit.** The guess that primal pivots were not counted was wrong. A pivot counts, but the pass over all columns in each primal iteration did not, nor
did a bound flip. That LP has 200 rows and 205,926 columns: 50,814 iterations took 22 to 31 s, and counted as 8% of a limit that stands for 3 s.
It now counts 4 cycles for each column in each primal iteration. Other LPs count as before, since that would change the slices of every race with a crossover.

**Tests.** The test of this name counts the cycles of that LP, and `total_cycle_limit_ends_primal_bound_flips` checks the limit.

**Cost.** A certification whose LP now reaches the limit uses weaker duals. No model is known to.
