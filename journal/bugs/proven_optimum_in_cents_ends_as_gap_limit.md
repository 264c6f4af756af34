# A proven optimum in cents ended as `gap_limit`

**Found by** the presolve tester.

**How it showed.** A job without `--gap` had a closed tree at 5000000001185.68, and the status `gap_limit`.

**Cause.** The reported bound is lowered by the slack of the lattice, and the threshold of the previous point is raised by it. At a slack of 0.45 steps, less
than one ulp remains between them, so the bound did not prove what the tree had proven.

**Fix.** Under the rules of version 5, `proves_optimal` also accepts the very bound that a closed tree reports for that objective, which is over half a step above the
previous point. Objective levels and late starts use the same function.

**Rejected or wrong.** Dropping the lattice from a slack of 0.25 steps on would raise the tolerance of such jobs from a cent to 5,000, and the audit checker
would need the version of the rule.

**Cost.** None.

**Test.** `test_proven_optimum_in_cents_ends_as_gap_limit`, and `closed_tree_proves_an_objective_at_every_slack` in `crates/shared/tree`.
