# Presolve panicked on a NaN bound

Found by the tester of known issues: the row `1e-307 x >= 50` on an unbounded integer column gave two panics.

In `derive_bound` the quotient overflowed, and subtracting its error gave infinity minus infinity. An inward step now saturates at
1e300, which is a valid bound. No `f64` solves that model, so the job ends as `failed` with that bound.

A trivial bound was not chosen, because presolve drops a row of one integer column once it has derived its bound.

Tests: `test_k15_nan_panic_in_presolve` in `tests/bugs`, and `step_that_overflows_gives_a_valid_bound`.
