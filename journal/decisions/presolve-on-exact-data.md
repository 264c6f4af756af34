# Presolve, cuts and certificates on exact data

## Problem

Each deduction had to guess which violations the intended solution needs: sensitive columns, tolerances carried by rows and cuts,
widened Farkas rays, and bounds lowered by a gain. The guesses depended on unrelated rows. They also blocked most reductions in
each component with a fraction. The canonical model has all allowances in its sides, so that code could go.

## Decision

A deduction allows for rounding error only, in both directions. It excludes no point of the canonical model, and admits none
beyond rounding error, since the search could neither accept nor close such a leaf. The tolerance had hidden these gaps:

| Step | Before | Now |
|---|---|---|
| Redundant row, implied free column | Within 1e-9 | A tie is decided in decimal arithmetic |
| Fixing a narrow domain | Effect of up to 1e-9 | 1e-12, carried as an error |
| Bounds of an implied integer | Rounded with 1e-7, so `x >= 1e-8` admitted 0 | Exact |
| Integer multiples | A rounded quotient that is an integer | An exact quotient |
| Slack of a row, cliques | No error for the minimum, or for the sum of two weights | Included |
| Integer postsolve | A margin of 5e-7 | Rounds only if the range has no integer |
| Finished cut | The last bits of its coefficients were free | They relax its side |
| Uncertified ray | The variable's tolerance grew by the covered violation | It grows only within the ray's rounding error |

## Narrow ranges

An equation with an allowance is a range. We expected that to cost many substitutions, and planned to substitute with the slack as a
bounded column. That guess was wrong: such rows had never been substituted, and their neighbours are now free. Of 270 public
models, 53 have allowances. 86 have fewer nonzeros than before, and one has more, with fewer rows and columns.

| Model | Rows before | Rows now |
|---|---:|---:|
| radiationm18-12-05 | 26,179 | 4,247 |
| rentacar | 5,513 | 1,200 |
| rocII-5-11 | 15,084 | 6,588 |
| snp-02-004-104 | 126,400 | 73,843 |

The one loss was `min total` with `c x - total = 0` and `total >= 0`. With the allowance, the row implies only `total >= -9.99e-7`,
so the dense row stayed and blocked dominated columns. blp-ir98 kept 6,032 columns instead of 5,481, and took 10.6 s instead of 4.4 s.
Dropping the bound would enlarge the model. Presolve now probes `total = 0`, and restores the equation if that is infeasible.

## Results

One thread, alternating with the previous release on a loaded machine. Each seed ran on a later commit.

| Models | Time limit | Solved before / now, by seed |
|---|---:|---|
| 154 MPS and LP files | 10 s | 132 / 131, 134 / 133, 133 / 134 |
| 116 larger models | 15 s | 15 / 16, 15 / 15, 14 / 13 |
| 272 numeric files | 2 s | 158 / 159 |

Within these limits atlanta-ip lost its solution on three seeds, and rail01 on two. The bounds of 13 generated weekly models
after 20 s differ by at most 0.03%.

The optima of rgn and scsd8 fall by a relative 1.1e-6 and 4.9e-6, since 20 and 397 equations get 9.99e-7 each. HiGHS finds the same values
on the oracle's canonical model. A wider tolerance in the benchmark's checker would hide other errors, so it lists those two optima instead.

## What failed

- **A count of 3 instead of 2**, near 1e13. Scaling a row is skipped if its error spans an integer. The test for that rounded both ends
  outward, and so found them equal. Sides are now scaled with all their digits.
- **A bound above the optimum.** A continuous column was fixed at an outward-rounded bound, a coefficient of 999,999 amplified the error
  to 0.006, and that reached the offset of the objective lattice. Sensitive columns had prevented such fixings. The lattice is now dropped after
  any inexact elimination of a continuous cost, and an outward-rounded bound is never a decimal of 15 digits. No public model loses its lattice.

## Stalls

| Model | Cause | Rule | Nodes before | Nodes now, 8 seeds |
|---|---|---|---:|---:|
| `1e9 x + 1e9 y - s <= 1999999985.487757` | The side's representation error of 1e-7 blocked coefficient tightening | A cancelling sum uses all digits | Over 31,000 | 91 to 392 |
| Big-M schedule with unbounded slacks | The dense engine enumerated them | Beside a big-M row, an infinite range counts as wide | Over 4 million | 1 to 12 |
| Integer storage level with an SOS | A fraction moved between three wide integers of one balance | Their sum gets a column | Over 1.3 million | About 1,800 |

The lot sizing model and the integer piecewise cost needed no rule of their own: on exact data they take at most 11 nodes.
