# A cutoff stalls a model with free columns

**Found by** the developer of the request fixes, in 1 of 800 random models. A regression.

**How it shows.** A model of 40 columns ends in 0.03 s. With a cutoff 13 above its optimum of 2.5e8, it finds that optimum, but
has not ended after 15 s. The bound stays about 500 below it after a restart of the root.

**Cause.** The LP of a node at depth 2 is infeasible, but its ray is not certified. The node is then split without an LP solution. The
same happens in all its descendants, so the search enumerates their integer points and refutes each in rational arithmetic.
The rational solve of a whole node ran only after the strict rule had refused a point, and this search had met no such point.
Why the ray fails was not traced.

**Fix.** Under the strict rule, a node with an uncertified ray gets that rational solve too. The model ends after 5 nodes, as in 6533434.
800 random models of its kind have the same objectives as before, with and without a cutoff.

**Limit.** Without the strict rule, or beyond the work limit of the rational solve, such a node is still split.

**Test.** `test_cutoff_stalls_model_with_free_columns.py`.
