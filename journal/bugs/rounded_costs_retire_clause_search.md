# Rounded costs ended the conflict-driven search short of its proof

**Found by** the tester of rosters.

**How it showed.** With costs of 1.14017 and penalties of 1e6, a job of 7 s stayed open.

**Cause.** The bound allowed one unit of rounding for every cost column, which exceeded the optimality tolerance. An exhausted priced portfolio, which
rounds 16,384 times as coarsely, also retired the plain one.

**Fix.** `RoundingError` limits the error by the value of the objective: each term has a small relative error, and the terms of a point near that
value cannot be large. The cost limit uses twice that error, so that an exhausted search proves the cutoff. A priced portfolio with rounded costs
retires only itself.

**Not chosen.** Scaling by powers of ten. It misses computed costs, and changes the formula, so that a worker of 0.3.0 would reject the certificates
of a newer one. The weights are unchanged, and the ledger commits the lower of two evaluations.

**Cost.** None measured. A gap can remain if large terms of both signs cancel.

**Tests.** `rounded_costs_beside_penalties_give_a_bound_within_the_tolerance`, `limit_covers_the_error_of_each_point` and
`unused_penalty_columns_add_no_error`.
