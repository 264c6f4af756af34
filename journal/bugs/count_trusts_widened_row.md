# A count included points that only a widened row admits

**Found by** the presolve tester.

**How it showed.** A strict inequality on epoch milliseconds gave 45 points instead of 42.

**Cause.** Presolve widens a row by its rounding error, or drops it within that error. The count engine takes the reduced rows for exact.

**Fix.** For a count, a side is redundant only if that holds despite its error. If any row still has an error when it is removed or at the end, or the objective
offset has one, presolve returns the model unreduced. The engine's own error bound and the verifier then decide each point near a side. Shifts that cancel are
now exact, so the reported model is still reduced.

**Rejected or wrong.** Passing each row's error to the engine needs a new section of the presolved blob, and would not cover a row that was substituted or
merged. count_includes_value_beyond_shifted_side.md had fixed two reductions; this check covers all.

**Cost.** Such a count loses substitution and probing. That includes rows with 17-digit coefficients in which presolve fixes a column at a nonzero value.

**Test.** The case of this name in `tests/numerics/cases/large_values.toml`.
