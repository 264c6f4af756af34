# lp_with_free_columns_fails

**Found by** the tester of the numerical fixes. The fix of `wrong_optimum_uncertified_bound` had caused it.

**How it showed.** An L1 regression with 300 free columns ended as `failed` without a bound after 40 s. With the uncertified fallback it had taken 0.1 s.

**Cause.** A basic free column needs a reduced cost of exactly 0. Rational elimination on a few hundred coupled columns has numbers of thousands of digits, and reached
its work limit. The wrong guess was that Netlib, where it took at most 2 s, showed the hard cases: its bases are nearly triangular.

**Fix.** `simplex/enclosure.rs` proves in floating point that exact multipliers exist within about one ulp of corrected ones, and the certifier accounts for that radius. Rational
elimination remains for the degenerate cases, in which a nonbasic column also has a reduced cost of exactly 0. The commonest of those is recognized directly: the other half of a
split free column. The first version lacked that, and still gave no bound for the split model.

| Option | Why not |
|---|---|
| A higher work limit | The work grows with about the fifth power of the column count |
| Lifting modulo a prime | Not built. Exact in every case, but by estimate still tens of seconds at 1,000 dense columns |
| An enclosure around the uncorrected duals | Not built. Its radius is the residual times the norm of the inverse, which by estimate uses up the optimality tolerance |

**Tests.** The test of this name, and `hundreds_of_coupled_free_columns_are_certified` in `crates/solver/relax/tests/near_parallel_rows.rs`, for bounds and rays.

**Cost.** One solve with the basis for each such column. Single runs on a loaded machine, against the uncertified fallback: 0.47 instead of 0.19 s with 1,500 sparse free
columns, and 2.7 instead of 2.5 s with 300 dense ones.
