# Pyomo patterns were matched against lossy labels

**Found by** the clients tester: `pyomo_wildcard_skips_rows_with_colliding_labels` and `pyomo_exact_name_relaxes_other_rows`.

**How it showed.** `relax_rows="cover[*,Mon]"` skipped `cover[ICE 1,Mon]` and `cover[ICE-1,Mon]`, which gave a false `infeasible`.
`rest.limit` also relaxed the hard constraint `rest_limit`.

**Cause.** The plugin translated the pattern into one for LP labels. Those lose punctuation, and have a hash where they collide.

**Fix.** The plugin matches the constraints' names itself, and appends `.relaxedN` to the labels of the matching rows, with one N for each
penalty. The job gets the patterns `*.relaxedN_`. One pattern per row would exceed the limit of 1,000 patterns.

**Tests.** The two of `tests/regressions` with these names, and `test_patterns_match_constraint_names`.

**Cost.** A space in a pattern no longer matches a hyphen. The dashboard and the report show the marked labels and patterns.
