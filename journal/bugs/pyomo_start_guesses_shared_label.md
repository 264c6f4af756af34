# A start gave one Pyomo index the value of another

**Found by** the review of the known issues (K8).

**How it showed.** `x[ICE 1]` and `x[ICE-1]` both have the label `x(ICE_1)`. A plain start file, or `dict(result.values)`, gave either the value of the other, with a warning. Under `change_penalty`, that copy changed the optimum.

**Cause.** Only the object `result.values` had the names, and a file has none.

**Fix.** The keys of `result.values` with such labels carry their names, so a copied or filtered mapping matches exactly. A plain start from a file or from a job without keys gives those variables no value, unless `match_labels=True`
confirms the labels. With `replace` or `after`, such a job is refused.

**Rejected.** Refusing a plain start would stop weekly programs over a hint that cannot change the optimum.

**Limits.** A mapping with plain strings, whether typed or loaded from JSON, names the variables of the present model, as documented, and draws a warning.
The other half of K8 has no fix: a margin that Python's own arithmetic has consumed reaches the plugin as the same number as no margin ([measurements](../decisions/ambiguous-input.md)).

**Cost.** A start file with underscores in its indices needs `match_labels=True` to have its former effect. Those keys are a subclass of `str`.

**Test.** `test_pyomo_start_guesses_shared_label.py`, and `test_label_without_its_name_draws_a_warning`.
