# An integer total cost, or one with a further row, left a large model without a usable bound

**Found by** the limits tester. `rail` with 150,000 variables, written as `min total` with an integer `total` or with a surcharge above a budget, had a negative bound.
The integer form also had no solution after 25 s on 2 threads.

**Cause.** Presolve has to keep the row of all costs, since it has continuous terms and so the integrality of `total` is a constraint. The first-order method does not
converge on an LP with one cost, and each move of a local search violates that row.

**Fix.** The presolved problem stays. The root bound, construction and improvement run on a relaxation with the same indices, in which the terms replace the total
in the objective and in its other rows (`presolve/src/cost_totals.rs`). Each coefficient is exact, or the total stays. So the bounds and cuts of the relaxation are valid.
A point of it gets its totals back before it is verified, and a continuous term takes up their rounding. The tree keeps the integrality.

After 25 s on 2 threads, the gaps were 11.7% for the integer form, 12.8% for `c x <= total` and 11.2% for an integer total with a surcharge. The model that states
its costs directly had 11.0% (single runs).

**Tests.** `test_retained_total_cost_ruins_large_bound`, in four forms, and `crates/solver/presolve/tests/cost_totals.rs`.

**Cost.** A second copy of the matrix in each worker, for such models only. They still get no useful bound from the decomposition, whose audit refers to the presolved problem.

**What failed.**

- Moving the cost to the terms in presolve, while the total and its row stay. The integer form reached a gap of 50% after 80 s of processor time in one run, and had
  no solution after 40 s on 2 threads in another. The surcharge form had a bound of -1e11.
- Giving the total a first-order step size that matches the sum of its row. Alone it changed nothing. With the first attempt, the integer form had a
  bound of 2,482,309 after 20 s but no solution after 40 s, and the surcharge form had -3e17.
- The first relaxation had only 2,869 of the 118,785 terms, because the column for a sum of unbounded integers had absorbed the total. A row of a total now gets no such column.
- Keeping the lower bound that presolve derives for a total, as a row of all costs. The form with subtotals then had a negative bound after 25 s.
