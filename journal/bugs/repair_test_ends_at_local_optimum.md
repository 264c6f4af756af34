# A test required an improvement of a local optimum

**Found by** CI. `a_changing_number_of_threads_repairs_and_improves_a_circulation` failed with equal objectives, and again in 1 of 300 runs.

**Cause.** The test was wrong. A repair on up to three threads ends at a point that depends on their timing, and the descent is a heuristic.
Of 1,500 such points, three threads improved all but 10, and worsened none. One thread did not improve 8 of those 10 either.

**Fix.** The descent on three threads must now improve the deterministic point of a one-thread repair: it gained at least 66 in each of 1,500 runs.
The repair on a changing number of threads is checked as before, and the descent from its point must improve it or leave every value unchanged.

**Test.** `a_changing_number_of_threads_repairs_and_improves_a_circulation`.
