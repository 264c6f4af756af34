# Two loosened checks

**Found by** a review of the tests that were changed after they had failed.

**`check_count` of `bench/differential`** accepted any count between those for the cutoff and for the cutoff plus the optimality tolerance. It now expects one count,
from rational arithmetic, for a cutoff at an objective value and for one between two values. 717 generated models passed.

The first attempt put the cutoff at an objective of the unchanged model, and failed in 12 of 292 models, always with a higher count. Their costs are products with noise in the 17th digit,
whose rounding error the solver allows. So the exact count for that cutoff uses costs that are rounded only until they and the cutoff have 15 digits.
On the unchanged model, each point at the cutoff must count. Rounding to three decimals, the second attempt, left ties of longer costs untested.

**The reference solve of the fault harness** had 4 s on two threads to find a rail plan, and was then given up to 128 s, so a 32-fold
slowdown would have passed. It now runs once, and the kernel ends it after 8 CPU seconds, which does not depend on the load. The first plan took 0.8 to 2.0 CPU seconds
at 12,000 variables, and 4.9 to 5.1 at 48,000 (three seeds, dev profile).
