# A margin beside a number with 4 or 5 decimal places

`strict_inequality_with_long_side_undone[four_decimals]`, found by the exact tester: `share <= 0.0625` and `share >= 0.062501` both held.

**Cause.** Only a number 1e-6 from one with 3 places was a margin. Of all numbers rounded to 6 places, 2% are that near to one with 4, and 20% to one with 5.

**Fix** (`crates/shared/model/src/margins.rs`). The other numbers decide. Such a number is a margin if a row or bound of one of its columns has the threshold,
apart from the sign and a whole big-M. It is also one if no number of the model looks rounded, which covers a threshold such as `16 share <= 1`.

| Attempt | Result |
|---|---|
| Count only numbers with exactly 6 places as rounded | Planted seed 15484 became `infeasible`: its one such side, -554572.038601, stands among sides with 8 to 11 places |
| Match every threshold apart from its integer part | With 6 significant digits, 1.11111 made 0.111111 a margin (`rounded_ninth_is_taken_for_margin`, the exact tester). A rounded ratio with a denominator up to 60 is now none |
| Give each such number half the tolerance, which is its largest rounding error | Not built. It serves both readings, but makes nearly every model with 6 places strict |

**Limit.** In a model with other rounded numbers, and without the threshold on a shared column, 0.062501 is a rounded number. The data do not tell the two apart.

**Tests.** That test, with a case of 5 places, and the one in `margins.rs`. **Cost.** None measured.
