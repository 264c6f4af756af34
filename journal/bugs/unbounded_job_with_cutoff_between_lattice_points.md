# An unbounded job with a cutoff ended undecided

Covers `unbounded_job_with_cutoff_between_lattice_points`, found by the tester of the progress fixes, and
`unbounded_with_cutoff_is_undecided`, found by the tester of the numerical fixes.

**Symptoms.** `--cutoff=-12` on an unbounded model of one row gave `infeasible_or_unbounded` after 5 ms, with a quarantined root.
The cutoff -12.4, a multiple of the cost 1.55, gave `unbounded`.

**Cause.** `decide_feasibility` looked for any point just below the objective limit. With an objective lattice, the pool admits only
points up to the last lattice point within the limit. The lattice holds where the continuous columns are optimal, and this search has a
zero objective, so its point could lie between the two values. The pool dropped it, and the root was abandoned.

**Fix.** The objective row uses the lower of the limit and the pool's threshold. The ray leads below either.

**Tests.** The two tests of those names, and `unbounded_model_is_decided_with_a_limit_between_lattice_points`.

**Cost.** None measured.
