# A side above 2^53 is rounded, which makes a feasible model `infeasible`

**Found by** the analysis of a stall from a fuzzer: a periodic timetable of 20 variables that are shifted by 3.4e12. Version 0.3.0 has it too.

**How it showed.** That job has one node for two minutes on one thread, or for 20 s on two, and then ends as `failed`. Without the shift it is `optimal`, and with a shift of 3.4e11 it is `infeasible`.
One row suffices: `13580246.79 count = 4617283908600000000` is `infeasible`, although the integer 340000000000 satisfies it.

**Promise.** A number stands for the shortest decimal with its binary64 value, and `infeasible` has no tolerance.

**Cause.** In `crates/shared/model/src/decimal.rs` an integer stands for itself. Above 2^53 that differs from its shortest decimal, here by 512, and a row of integers has no rounding allowance.
In the timetable, presolve admits the leaves that the test of a solution then refuses. Once that row is divided by its common factor, the timetable is `optimal` at once.

**Wrong guess.** The timetable was taken for an infeasible model whose large objective hinders the proof.

**An attempt that passed, and is not applied,** because it came too late for an independent tester. It changes only `crates/shared/model/src/decimal.rs`:

1. Add `is_exact_integer(value)`, which is `is_integer(value) && value.abs() <= EXACT_INTEGER_LIMIT`. Use it instead of `is_integer` in `Decimal::from_f64`, `add_decimals`, `add_decimals_exactly` and `compute_decimal_residual`.
2. Remove the branch for large integers from `convert_to_big_decimal`.
3. In `compute_decimal_residual`, return `Some(compute_long_residual(value))` for a finite magnitude above that limit.
4. In `compute_long_residual`, remove the return for `exponent >= 0`, and let a positive exponent take the `BigDecimal` branch.

Both cases of the test then pass, and no other test of `tests/numerics` or `tests/regressions/tests/numbers` fails.
Of 40 random models with one row and a side of up to 1e20, all are right. Commit f818462d gets 15 of them wrong: 6 are `infeasible`, and 9 inequalities are `optimal` at another objective.

It is incomplete. The oracle (`parse_finite_number`) and the audit checker (`dual_certificate.py`) still take an integer's binary value, so `tests/numerics` does not check the new rule.
The other callers of `is_integer` and the stored results were not reviewed. The timetable, the Rust tests and the audit tests were not run.

**Fix.** That attempt also leaves 999999999999999999, whose shortest decimal is 1e18. Only the reader sees the digits, so it refuses a side that it has rounded (`read/large_sides.rs`),
and the meaning of stored numbers is unchanged. A loose side such as 2^63 - 1 passes, because the integer terms cannot reach half of it. So does a side that continuous terms carry, whose rounding error is larger.

**Test.** The test of this name.
