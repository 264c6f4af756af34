# Input with two readings is refused

**Problem.** Five known wrong answers had one shape: two different intents give the same bytes, and the reader or plugin chose one.
Three entries concluded that no fix was possible. That was true of choosing, but a refusal needs only detection.

## Sides that Python has rounded

`z + 8921318785.27 + 5198644321.47 <= 14120963106.74` and the same row with a margin of 1e-6 reach the plugin as equal numbers. The earlier rule
classified numbers by digits (13, 15, 6 places, a list of common margins), and each of its six revisions traded one wrong side for another.

| Option | Result |
|---|---|
| Round every side within 9e-7, as the tolerances of other solvers do | Undoes `x <= 5000000 - 1e-7`, which a file keeps. Does not reach errors of 2e-6 |
| Refuse every side between 1e-9 and 1e-5 of an integer | Refuses the common `x <= limit - 1e-6` |
| Bound the error by the ulp of the visible constants | Misses `x <= budget - cost`, where Python has cancelled them: 128 ulps in one test |
| **Bound it by the lowest set bit of each constant** | Chosen. A sum is a multiple of its smaller term's ulp, so cancellation leaves trailing zero bits |

A side within 4 such units of an attainable integer that it excludes is refused. Within 2 units and 5e-8 it is rounded, which extends the solver's
rule of 2 ulps and keeps amounts of tens of millions working. Pyomo's expressions propagate the units by differences.

Each cell has wrong / refused sides among 5,000 PuLP 3 rows with 1 to 5 amounts in cents. Every row is constructed so that its exact side is an integer
less the margin, which is the worst case. "Left" is `x + sum <= budget - margin`, and "Python" is `x <= budget - sum - margin`.

| Rule | Form | Margin | Amounts to 1e4 | 1e7 | 1e8 | 1e10 |
|---|---|---|---|---|---|---|
| Digits | Left | 0 | 0 / 0 | 0 / 0 | 0 / 0 | 523 / 0 |
| Bits | Left | 0 | 0 / 0 | 0 / 0 | 0 / 21 | 0 / 527 |
| Digits | Python | 0 | 0 / 0 | 0 / 0 | 0 / 0 | 536 / 0 |
| Bits | Python | 0 | 0 / 0 | 0 / 0 | 0 / 82 | 0 / 539 |
| Digits | Left | 1e-7 | 0 / 0 | 4,995 / 0 | 5,000 / 0 | 4,449 / 0 |
| Bits | Left | 1e-7 | 0 / 0 | 0 / 790 | 25 / 4,450 | 4,434 / 566 |
| Digits | Python | 1e-7 | 0 / 0 | 1,128 / 0 | 1,136 / 0 | 590 / 0 |
| Bits | Python | 1e-7 | 0 / 0 | 0 / 0 | 0 / 0 | 587 / 0 |
| Digits | Left | 1e-6 | 0 / 0 | 0 / 0 | 0 / 0 | 2,162 / 0 |
| Bits | Left | 1e-6 | 0 / 0 | 0 / 2 | 0 / 1,025 | 2,158 / 2,838 |

What still counts as wrong is a margin that Python's own rounding has consumed, so that the plugin receives the integer or a side within 5e-8 of it.
The cost: three test rows that the digit rule happened to get right are now refused. Two have a margin of 1e-6 beside constants above 1e9, and one divides by the square root of 2.

## Pyomo labels

`x[ICE 1]` and `x[ICE-1]` both have the label `x(ICE_1)`. Injective labels would rename most variables, and `values.get(label, 0)` in existing programs
would then read 0 without an error. So a file with such labels is refused where it can change the optimum: as `fix`, or as the reference of
`change_penalty`. A plain start is verified anyway. `match_labels=True` confirms the labels.

## A numeric file that ends in a digit

Requiring a final newline would refuse ten public set partitioning files, and the first plan was an option to confirm them. All ten end in a
row index to which no digit can be appended within the row count, so they are not ambiguous. Only a last number that could be longer is refused, and
appending a newline confirms it. No option is needed.

## Repeated row labels

gurobipy writes them, and they are not ambiguous in LP. Keeping equal names would make a conflict or a violation name one of thousands of rows,
so later rows are named `LABEL (row N)`. Renaming alone would make `--relax-rows cover` relax only the first row, so patterns also match the label.
