# The upgrade kept an inexact lattice if the incumbent was far from the bound

**Found by** the upgrade tester, from the code of the [last fix](upgrade_keeps_bound_of_rounded_lattice.md).

**How it showed.** Two models of that fix get a binary with a penalty. Version 0.3.0 stops at its time limit with an incumbent that pays it. The upgrade keeps both jobs without a warning.

| Model | Penalty | Bound in this version | Feasible objective | Withdrawn with the penalty |
|---|---|---|---|---|
| Decimal offset, and a market split that delays the optimum | 2e13 | -2.7998046875, as stored | -2.8, which `check` confirms | 1e12 |
| Long costs, with that incumbent as the start | 1e5 | 2.3857142857142835, after the search has continued to `optimal` | 2.3857142857132856 | 100 |

A new job gives a valid bound for both.

**Promise.** A4: a bound passes no feasible point. docs/operations/operations.md, Jobs of an earlier version: a job is retired if the offset of its lattice is a decimal
that was taken for a binary fraction, or if it has a lattice and long costs whose terms can cancel.

**Cause.** `judge_within_memory` in `crates/interface/api/src/service/upgraded_jobs.rs` passes the objective of the incumbent to `may_have_inexact_lattice`, but the lattice rounds the bound.
Above 8.8e12 neither version of the cutoff rule takes the lattice for exact, so the two agree. `confirm_lattice` allows long costs an error of 1e-15 of that objective.
Both tests need the smallest magnitude between the bound and the incumbent, which is 0 without a bound.

**Fix.** They use that value. A count without a cutoff does not depend on its lattice, and skips them.

**Test.** The test of this name.

**In 0.3.0.** It has both false bounds. The check that misses them is new.
