# Fixing a job's own solution lowered its objective

**Found by** the review of loosened tests. Commit 5f79e036 had allowed a gain of 40,000.

**How it showed.** With a penalty of 1e10, `--fix` of the own solution of a transport model was better than the proven optimum.

**Cause.** There were two causes. Rounded fixed values widen their rows, and a violated row got that as a further discount. And a relaxed row with only fixed variables counted as a row that they miss by rounding, however large its violation, so all connected fixed values could move.

**Fix.** A row that the bounds show to be violated counts from its side without `--fix`. Fixed values move only for a row that such a move can satisfy. A model without relaxed rows is infeasible otherwise, so none of its answers changes.

**What failed.** The first change alone left 8 of the 60 models failing.

**What remains.** A solution file omits zeros, so those variables stay free. If the other rows do not show that a row is violated, as with `--relax-rows "*"`, it keeps the allowance: rounded fixings of a feasible model need it, and telling the cases apart takes a search. Free variables can also use the allowances that fixed values give the other rows, as the canonical model specifies.

**Test.** `round_trip_of_short_transport` in `tests/numerics/cases/round_trips.toml`, which allows no gain again.
`fixing_lowers_charge_if_all_rows_are_relaxed` is expected to fail: with `*`, 29 of the 60 models still gain up to 15,000.
