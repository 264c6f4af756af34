# The optimum of a Markov model exceeds a point that `check` accepts

**Found by** the numbers tester.

**How it shows.** Two models with probabilities of 9 digits end as `optimal` after 11 and 19 s, up to 1% above the solution of 6533434. `check` accepts that solution.

**Cause.** The balance rows of a Markov chain add up to 0, so one of them is redundant. With rounded probabilities their sum has coefficients near 1e-9 instead, and taken
literally it is a further constraint. A separate rational simplex method, run on all 32 assignments of the binaries, gives:

| Model | `solve` | Exact optimum of the file | Exact optimum without one balance row | The point that `check` accepts |
|---|---|---|---|---|
| `markov-100025` | 2964125284.78 | 2964125284.78 | 2934249952.55 | 2934249952.32 |
| `markov-200030` | 226.585293 | 226.585304 | 224.868653 | 224.868653 |

Both exact optima of a model have the same integer values. So no bound or prune is wrong, and the better point owes its gain to the tolerance.
The second result of `solve` is 5e-8 of its value below the exact optimum, probably since the rows amplify their floating-point error too (not traced).

**No fix is possible under the documented rule.** `check` must accept a violation below 1e-10. `solve` must report the exact completion of integer values that have one, unless a number has 12 or more digits.
Reading 9 digits as noise too would change that rule, and put the objective 1% below the exact optimum of the file. That was not built.

**Workaround.** Omit one balance row, or write the probabilities with all their digits.

**Test.** `test_markov_optimum_exceeds_checked_solution`, which is expected to fail.

**Since then,** that test has become the case of this name in `tests/numerics/cases`. It expects the answer of the [canonical model](../decisions/canonical-model.md), and passes.
