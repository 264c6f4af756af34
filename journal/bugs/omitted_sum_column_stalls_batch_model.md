# An omitted sum column stalled a batch model

**Found by** the modelling tester.

**How it showed.** A model of 2 rows and 8 unbounded integers kept a gap of 78% after 7e7 nodes. It took 7 nodes at ab15947, and stalls at 6533434 too.

**Cause.** [An earlier fix](cutoff_quarantines_unbounded_integer_model.md) omitted a sum column if a continuous column absorbs the sum and all its terms
have a cost. The search is then finite, but each term ranges over about 2,000 values.

**Fix.** That omission is undone, and the earlier bug is fixed at its cause. With a coefficient of 100/3, the row and the definition of its sum are parallel
only up to rounding, so a Farkas ray needs bounds on the terms. A revenue on one unbounded column kept the objective limit from implying any. Once a ray
fails, the certifier now derives them from [an exactly feasible dual vector](duration_cost_leaves_large_model_without_bound.md).

300 generated batch models were each solved for 2 s, with and without a cutoff. 56 runs were undecided before, and 22 are now. None failed.

**Not chosen.** Keeping the sum only if the absorbing columns have a cost. A model with such a cost and a revenue then stalled under its cutoff.

**Tests.** The test of this name, and `test_cutoff_quarantines_unbounded_integer_model`, which fails if only the omission is undone.

**Cost.** One more LP of the unbounded columns, for a relaxation with such a revenue and a failed ray. Not measured.
