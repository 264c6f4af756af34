# A cost on the duration between unbounded event times left a large model without a bound

**Found by** the recovery tester. With `10 hour_5 - 10 hour_0` in the objective, a rail model of 150,000 variables had no bound after 120 s of
processor time, so `--gap` did not end it.

**Causes.**
- The term `-10 hour_0` has no finite minimum, so an objective limit implied no bound on any column. 20,532 columns lost theirs.
- A shift of all times costs nothing, so their reduced costs must be exactly 0, which first-order duals do not reach.

**Fix** (`ray_duals.rs`).
- A small LP gives one dual vector that is exactly feasible for the unbounded columns. Its reduced costs restate the objective, and imply bounds again.
- Each certification solves the rows of the remaining columns by the simplex method, with all other rows priced at their duals, and corrects that basic
  solution in rational arithmetic. If that fails, the first vector supplies those duals.
- If the first-order bound is still infinite, no window tree starts, and the crossover is not deferred.

After 25 s on 2 threads, a first version had the bound 3,589,086.14, against 3,589,086.17 with upper bounds on the times. Networks of 5,000 free and 20,000
nonnegative times with big-M rows get bounds too.

**Failed attempts.**
- A rational correction without the implied bounds. It got equations for about 19,000 columns, and the bound stayed infinite.
- A rational correction of the first-order duals for the times alone. It works on equalities. With inequalities it removes the rows whose duals change
  their sign, and gave no bound for 5,000 times even after 14 rounds.

**Tests.** The test of this name, and `event_times.rs`, which compares 300 timetables with the rational simplex method.

**Cost.** Only where a certification has failed: about 0.3 s for each further one with 5,000 times, and 2.3 s with 20,000, on a loaded machine.
