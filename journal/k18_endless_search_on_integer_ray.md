# Branching on unbounded integers that cancel did not end

Covers `k18_endless_search_on_integer_ray` (tester of the known bugs) and `infeasible_row_of_unbounded_integers_never_ends` (files tester).

**Symptoms.** `60 departure - 60 arrival + wait = 30` with `wait <= 10` was never refuted. `24989 x - 25013 y + shortage - surplus = 0.5` kept the bound 0.

**Cause.** Each branch on one column leaves a child in which the other one compensates. Only a branch on their sum makes progress. Presolve
removes such rays only if they have no cost and entries up to 10,000.

**Fix.** For each row whose unbounded integer terms can cancel, and whose other terms do not already make their sum integral, presolve's
result gets an integer column for that sum, divided by its greatest common divisor. The row uses the new column. A model with over 200 such
rows gets none.

**Failed attempts.** With only the defining row, 2 of 6 seeds kept the bound 0. The guess that the dense engine was branching on the terms was
wrong: disabling it changed nothing. Replacing the terms in the row fixed all seeds, presumably since the duals of the unbounded columns are then exactly 0.
Replacing only integer coefficients left `249.89 x - 250.13 y` 5e-6 short of its optimum, so decimal factors are replaced too.

**Sums that several rows imply** (`integers_that_cancel_across_rows_never_end`, found by a developer). An LP finds the rows that are tight on every
ray, once for all rays and once for those without a cost. Eliminating the continuous columns from them in integer arithmetic gives the bounded
sums, and unimodular steps complete those to a basis of their lattice. Each gets a column. Any integer sum is valid to branch on, so no error
here can change an answer. Of generated chains of rows, 90 of 300 were undecided after 0.5 s before, and 8 of 1,000 are now.

**Limit.** Those 8 are infeasible, and have a cost that rises along the ray (`test_contradicting_sums_of_unbounded_integers_never_end`). Forcing the
branch on a sum from depth 64 on decided none of them. Sums are not derived if the unbounded columns have over 5,000 nonzeros.

**Tests.** The two tests of those names, and `unbounded_integers.rs` with 200 periodic rows, 12 lattices and 200 chains.

**Cost.** One row and one column for each such row.
