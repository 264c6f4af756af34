# A range row with crossed sides could not be relaxed

**Found by** the clients tester.

**How it showed.** `5 <= crews <= 3` stayed `infeasible` under `--relax-rows`.

**Cause.** Both slack columns were added to the one row, whose sides stayed crossed.

**Fix.** The upper side gets a row of its own. An indicator with crossed sides is refused by name, because its linearization takes both sides from one row.

**Test.** `test_crossed_range_row_cannot_be_relaxed.py`.
