# One meaning for integer bounds and all-integer rows

Covers `wrong_optimum_with_near_integer_bound`, `wrong_count_with_strict_integer_bound` and
`strict_row_makes_first_solution_optimal` (found by the answers tester), `plugins_report_feasible_model_as_infeasible` (the clients
tester), and the solver's side of `range_rounding_cuts_off_integer_optimum` (the files tester).

## How it showed

| Input | Right | Reported |
|---|---|---|
| An integer bound of 4.9999999 | 102.5 | `optimal` 82.5 |
| An integer bound of 4.999999 | 9, and 17 points | `optimal` 8, and 18 points |
| `2.5 units <= 12.499999`, with a start of zeros | 60 | `optimal` 0 |
| `x + 0.3 == 2.3`, written as `x = 1.9999999999999998` | 2 | `infeasible` |

## Cause

The verifier, presolve and the exact leaf solve each rounded these numbers by their own formula. Presolve kept only a value that
another part refused, and the leaf was closed. A row of integers had no tolerance at all, so one ulp in its side cost a whole unit.

## Fix

`Problem::normalize_integer_parts` rewrites the input once, so that no integer point is near the edge of any of those formulas.
`submit` stores its result, and `check` verifies against it, with the user's numbers in its messages. Stored jobs keep their model,
because their presolve result belongs to it.

The work has two steps. Sides move outward, by less than 1e-6, before the reformulation. They move inward only after it: a row under
`--relax-rows` has to keep the side from which its violation is measured.

| Option | Result |
|---|---|
| Change the verifier, and each copy of the rule | Not built. There are over 20 copies, and a new verifier would disagree with the presolve result of a stored job. |
| Move all sides before the reformulation | Not built. A relaxed `x <= 2.5` would be charged 1 instead of 0.5 at `x = 3`. |
| Round every integer bound, and every long side to a multiple of 1e-5 | Tried. It changed the hash of models that were solved correctly, so their stored local jobs no longer resumed. |
| Move a number only if an attainable value is within 1e-5, in two steps | Chosen |

A margin in a coefficient, as in `0.150001 y <= 0.15`, cannot be separated by moving the side. Such a row is multiplied by 10.

## Tests

The tests of these names in `tests/regressions`, and the unit tests of `crates/shared/model/src/integer_parts.rs`.
