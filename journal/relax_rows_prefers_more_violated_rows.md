# Each violated row earned a discount

**Found by** the planner tester.

**How it showed.** Of two plans with the violation 2/3, `--relax-rows` returned the one with two violated rows at the cost 5,100, and not the one with one at 200. A penalty of 1e9 did the same.

**Cause.** A violation counted from the side with its allowance, so each violated row saved 4.99e-7.

**Fix.** A row of integer variables counts from the side of the file, or from the furthest activity that integer values attain within the allowance. The same points satisfy the row as before. That holds with a penalty and for indicators too, and the oracle follows it. For rows with continuous variables, the limit of the level admits the discounts of the violated rows, up to the optimality tolerance.

**What lost.** Multiples of the greatest common divisor miss `0.3333333333333333 light + heavy`, whose divisor is 1e-16, so the sums are enumerated. Counting every row from the side of the file would charge a model that is feasible only through its allowances.

**What remains.** No linear charge is exact for a row that one point meets only through its allowance and another without it, such as `0.333333 light + heavy >= 1`, or for a row with continuous variables. Their discounts still decide a tie once they exceed the optimality tolerance: see [the limit of a level](level-limit.md).

**Cost.** The objective of a job with penalties rises by the penalty times the allowance for each violated row of integer variables. The submit enumerates up to 1,000 sums for each distinct coefficient of such a row.

**Test.** The case of this name, and `relaxed_continuous_rows_prefer_more_violations`, in `tests/numerics/cases/levels.toml`. `rounded_classes_prefer_more_violated_rows` is expected to fail.
