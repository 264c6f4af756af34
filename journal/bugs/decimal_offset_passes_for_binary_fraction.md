# A large decimal offset gave a false bound, a false objective or a failed job

**Found by** the tester of the cost fixes, in a comparison of small timetables with an exact enumeration.

**How it showed.** Four integer times in epoch milliseconds, two of them fixed, have costs such as 12.5 and the constant 0.7. One thread ends as `failed`: "a feasible solution is 1.95e-4 better than the proven bound".
Where that error is within the optimality tolerance, the job is `optimal` with the objective and the bound 995000.4501953125, although its solution has 995000.45. That also happens in epoch seconds, and with `--cutoff=995000.45`.
It affected 4 of 150 such models. With the constant 0.5, with small times or with four threads, the model of the test is solved. Version 0.3.0 solves all 150, and commit 4afa3bb6 already has the bug.

**Promise.** A4: a bound passes no feasible point. A3: the reported objective is that of an optimal solution.

**Cause.** The fixed columns give the lattice an offset such as -2549999004999.55, which is exact as a decimal. Its binary value is 1.95e-4 higher, and happens to be a multiple of 1/1024.
So `is_representable` (crates/shared/tree/src/cutoff.rs) holds, `get_point_error` is 0, and the bound is rounded up to a point with that error. `commit_solution` then raises the objective to the bound, or fails the job.
`find_unit_lattice` avoids such an offset, but `find_objective_lattice` does not. Version 0.3.0 exports the same lattice. It probably commits the solution before the bound; the change of that order was not traced.

The model of the test has no lattice, and a second cause: the knapsack engine added the binary value of the offset to its bound, and subtracted it from its threshold, without the distance to the decimal.

**Fix.** The knapsack engine includes that distance in both conversions. Under the rules of protocol version 5, a fractional step or offset counts as exact only if its binary value has at most 15 decimal digits, so that no other decimal rounds to it.
Otherwise the bound is lower by the slack, as for any decimal lattice. Stored jobs of 0.3.0 replay with their own rule.

**Failed attempt.** The rule for the lattice alone, which left the model of the test unchanged.

**Measured.** Of 578 random models with two fixed and two free epoch times, 8 failed before, 4 with version 0.3.0, and none after.

**Rejected.** Reducing the offset modulo the step, as `find_unit_lattice` does. The slack grows with the offset, and has to cover the binary error of the reduced problem's constant.

**Tests.** The case of this name in `tests/numerics/cases`, and `rounded_decimal_offset_does_not_raise_the_bound`.
