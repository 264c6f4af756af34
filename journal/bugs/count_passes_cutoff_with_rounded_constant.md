# A count passed its cutoff by the error of the objective constant

**Found by** the core tester.

**How it showed.** With `203.39 t` at a fixed time in epoch milliseconds, `--count --cutoff 0.2` gave 79 instead of 58. With `604.9 t`, a cutoff at the exact
objective excluded its point.

**Cause.** Presolve lowers the constant by its rounding error, which is right for a bound, and the count engine took it for exact. Separately, the objective of
a solution is summed in twice the working precision, which misses the last digit if terms of 1e15 cancel to cents.

**Fix.** A count is not reduced if the constant has an error above 1e-7 (count_trusts_widened_row.md). An objective whose terms cancel to under 1e-10 of their
magnitude is summed exactly, which replaces a special case for 0. The offset of the unit lattice is now, if binary64 misses it by over 1e-9, only the decimal fraction of the constant, because the
binary value of 3008151087300.667 had put the bound 8e-6 above the optimum.

**Cost.** One more pass over the costs for each objective.

**Test.** The case of this name in `tests/numerics/cases/large_values.toml`, and `cutoff_excludes_tie_with_long_constant` for the lattice.
