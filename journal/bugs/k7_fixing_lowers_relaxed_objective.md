# Fixing a job's own solution lowered its objective

**Found by** the review of loosened tests. Commit 5f79e036 had allowed a gain of 40,000.

**How it showed.** With a penalty of 1e10, `--fix` of the own solution of a transport model was better than the proven optimum.

**Cause.** There were two causes. Rounded fixed values widen their rows, and a violated row got that as a further discount. And a relaxed row with only fixed variables counted as a row that they miss by rounding, however large its violation, so all connected fixed values could move.

**Fix.** A row that the bounds show to be violated counts from its side without `--fix`. Fixed values move only for a row that such a move can satisfy. A model without relaxed rows is infeasible otherwise, so none of its answers changes.

**What failed.** The first change alone left 8 of the 60 models failing.

**With every row relaxed.** A solution file omits zeros, so those variables stay free, and with `--relax-rows "*"` no hard row shows that a row is violated. 93 of 200 models still gained, some 15,000.
Rounded fixings of a feasible model need the allowance, and the fixings alone tell the cases apart only by a search. But the file states its objective. If its point with the zeros has that objective,
violates a relaxed row, and needs the allowance of fixed values in no row, then its relaxed rows keep their sides without `--fix`. None of the 200 models changes its objective now, and the oracle agrees on the 40 that it solved.

**What lost,** by reading. A binary for each violated row makes a linear program a fixed-charge problem. Dropping the allowance whenever the fixed model is infeasible charges the rounding of unrelated rows.

**What remains.** A part of a solution gets the allowance of fixed values, and so do the hard rows, as the canonical model specifies. Free variables can use that.

**Test.** `round_trip_of_short_transport` and `fixing_lowers_charge_if_all_rows_are_relaxed` in `tests/numerics/cases/round_trips.toml`, which allow no gain.
`rounded_fixings_are_not_charged_without_some_lines` has a file that is no whole solution.
