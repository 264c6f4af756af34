# Branching on unbounded integers that cancel did not end

Covers `endless_search_on_integer_ray` (tester of the known bugs) and `infeasible_row_of_unbounded_integers_never_ends` (files tester).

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

**Sums that contradict each other** (`contradicting_sums_of_unbounded_integers_never_end`, found by a developer). Those 8 are infeasible, and have a cost that rises
along the ray, so the search only raised its bound. Forcing the branch on a sum from depth 64 on decided none of them. Without the objective, presolve restricts
the ray to one period. A root that ends without a solution therefore runs a short search without the objective, on the whole model or on the rows of its
unbounded columns. It submits no solution and restores the random state. Of other generated chains, 15 of 200 were undecided after 1 s before, and 0 of 1,000 are now.

The first version also searched if presolve had kept an integer ray. That delayed 2 of 500 feasible models from 0.02 to 1.6 s, in propagation that the work
estimate omits, and a limit on the polls did not help. With that condition, 998 of 1,000 models with unbounded integers have the same status after 0.7 s
as with fb3ac4f. The other two need about that time, and have the same node counts on one thread.

**Limit.** Neither the sums nor that search apply if the unbounded columns have over 5,000 nonzeros (`test_many_contradicting_sums_never_end`). The search also
needs rays with entries up to 10,000.

**Tests.** The tests of those names, and `unbounded_integers.rs` with 200 periodic rows, 12 lattices and 1,000 chains.

**Cost.** One row and one column for each such row. The search without the objective has a work limit of about 0.1 s.
