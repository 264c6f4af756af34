# Each violated row earned a discount

**Fixed** by [the rule for the limit of a level](../decisions/level-limit.md), and its tests pass. The rest of this page describes version 0.4.0.

**Found by** the planner tester.

**How it showed.** Of two plans with the violation 2/3, `--relax-rows` returned the one with two violated rows at the cost 5,100, and not the one with one at 200. A penalty of 1e9 did the same.

**Cause.** A violation counted from the side with its allowance, so each violated row saved 4.99e-7.

**Fix.** A row of integer variables counts from the side of the file, or from the furthest activity that integer values attain within the allowance. The same points satisfy the row as before. That holds with a penalty and for indicators too, and the oracle follows it. For rows with continuous variables, the limit of the level admits the discounts of the violated rows, up to the optimality tolerance.

**What lost.** Multiples of the greatest common divisor miss `0.3333333333333333 light + heavy`, whose divisor is 1e-16, so the sums are enumerated. Counting every row from the side of the file would charge a model that is feasible only through its allowances.

An activity counts as attainable only within the bounds that the hard rows imply in one pass, so a point that a fleet limit excludes gives no discount.

**What remains.** A row that one feasible point meets only through its allowance and another without it, such as `0.333333 light + heavy >= 2`, keeps its discount, and so does a row with continuous variables.
The discounts decide a tie once they exceed the optimality tolerance: see [the limit of a level](../decisions/level-limit.md).

**No charge keeps every tie.** Let `f(light, heavy)` be any charge of that row, linear or not. Add `0.333333 light + heavy + y <= 2` as a hard row, and `y >= 9` as a relaxed one. The plans (3, 1), (0, 2) and (0, 1),
each with the largest `y`, have the same total violation in the numbers of the file. `f` is 0 for the first two, or `--relax-rows` would change the answer of a feasible model. So their totals differ by 1e-6, which (3, 1) leaves to `y`,
and (0, 1) ties with at most one of them. With n independent copies the difference is n times 1e-6, at a total of about 9n, which exceeds the optimality tolerance. A limit that admits all these plans therefore exceeds the level's value by more
than that tolerance. So the allowance table, that bound on a limit, and the ties of the file cannot all hold.

| Other charge, by reading | Ties that it loses |
|---|---|
| From the file's side, with a binary for each violated row | Two rows with 2 light units against 3 and 1, which tie now. The proof also has to minimize the number of violated rows. |
| With the coefficient 1/3 | Those in which light units are exchanged against a row that keeps the file's numbers |
| From the file's side for all rows, once any is violated | None in the file's numbers, but a shortage elsewhere then excludes every plan that needs an allowance |

**The second reader's verdict.** That counterexample needs a continuous variable in a relaxed row, and the failing test has only integers. For those, a row could be charged by the fractions p/q of which its numbers are the rounding, if the same points satisfy it.

**Three attempts failed.** The first two rewrote the model file before an unchanged solve, with q up to 100, and the third was enumerated. The table counts the plans that cost more than the optimum in the numbers of the file, among 1,500 random models
with two or three trains, a light class of 1/3, 2/3 or 1/6 with 6 places, and up to 12 light units. In parentheses are those that also cost more than with the present charge.

| Charge | 468 with only such rows | 519 with an independent, satisfiable relaxed row of a continuous variable | 513 with one row whose heavy class is no such fraction |
|---|---|---|---|
| The present one | 58 | 65 | 20 |
| Fractions, if all relaxed rows qualify | 28 | 65 | 17 |
| Fractions, for each row that qualifies | 33 (14) | 43 (16) | 56 (50) |
| From the file's side, with a binary for each violated row | 0 | 0 | 5 (5) |

- Fractions for all rows pass the test, but not with `light <= 6`: six light units miss the side by 2e-6, and meet it as thirds, so the row does not qualify. They also let an independent row change the answer, which the guarantees exclude.
- Fractions for single rows lose about as many ties as they keep.
- The binaries keep the most ties, and a tie matters: with 20 trains and overlapping fleet limits, the cost fell from 90,800 to 73,700. But written into the model, they raised that solve from 577 nodes to 123,395.
  With 40 and 100 trains, the violation was proven within the limit of 20 s in none of four models, against three now; one of those jobs ends after 133 nodes now. Without a limit, such a job runs until that proof, and the stall is the worse bug.

The bound of 6 is now a variant of the test.

**Cost.** The objective of a job with penalties rises by the penalty times the allowance for each violated row of integer variables. The submit enumerates up to 1,000 sums for each distinct coefficient of such a row.

**Test.** The case of this name, and `relaxed_continuous_rows_prefer_more_violations`, in `tests/numerics/cases/levels.toml`. `rounded_classes_prefer_more_violated_rows` has the excluded point.
`attainable_allowance_prefers_more_violated_rows` is expected to fail.
