# A rounded blend takes minutes, and its optimum varies (open)

**Found by** a developer's random blends.

**How it showed.** A blend has 63 variables, and the rows of each product are dependent up to their rounding to 8 decimal places. Single runs on a loaded machine:

| Build | 1 thread | 2 threads |
|---|---|---|
| 6533434 | `optimal` 164,013 in 6.7 s | `optimal` 151,952 in 0.3 s |
| Without the tolerance in dual proofs and uncertified rays | `optimal` 145,506 in 19 s | `optimal` 145,506 in 16 s |
| With it | 144,972 and a gap of 1% after 200 s | `optimal` 145,362 in 94 s |

`check` accepts the solutions of the last row, and both violate a row by 1e-6. The integer values of the better one need a violation of 4.8e-7.
With those values fixed, the job ends as `optimal` at 155,801, which is 7% higher.

**Cause.** In a profile of 5 s, 73% of the time is below `branch_without_lp`, and 61% is in the rational solves of `decide_leaf`. Floating point leaves these nodes undecided,
so they are closed one leaf at a time. The optimum varies because a solution keeps its gain from the tolerance if its least violation loses over 1e-5 of the objective,
while an exact leaf is closed at its least violation (from the code, not traced).

**Tried.** Undoing the cover of the tolerance gives the second row. It is faster, but prunes more of these solutions, so the cover stays.

**Tests.** `test_rounded_blend_takes_minutes` and `test_fixed_integers_change_optimum_of_rounded_blend`, both expected to fail.
