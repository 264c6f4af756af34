# Presolve panicked on a NaN bound

Found by the tester of known issues: the row `1e-307 x >= 50` on an unbounded integer column gave two panics.

In `derive_bound` the quotient overflowed, and subtracting its error gave infinity minus infinity. An inward step now saturates at
1e300, which is a valid bound. No `f64` solves that model, so the job still ended as `failed`, with a message about crashed workers.
A submit now refuses, by name, an integer variable that a bound or a row of that variable alone keeps beyond 2^53.

A trivial bound was not chosen, because presolve drops a row of one integer column once it has derived its bound.

Tests: `test_nan_panic_in_presolve` and `test_integer_beyond_exact_range_is_refused_by_name` in `tests/regressions`, and `step_that_overflows_gives_a_valid_bound`.
