# A Pyomo variable's label depends on the other variables

**Found by** the clients tester.

**How it showed.** Week 2 added `duty[ICE-1]` beside `duty[ICE 1]`. The start from week 1 no longer matched, and `change_penalty` kept
another plan. Removing or fixing one of the two had the same effect.

**Cause.** A label gets a hash only if it collides in the current model.

**Fix.** The plugin reads the labels of `start`, `fix` and `start_job`. A variable keeps its hash if they have it. A label without a hash
that now denotes several variables is refused as ambiguous. Fixed variables are columns, so fixing one changes no label.
The plugin's `result.values` also has the Pyomo name of each label. As a `start` or `fix`, it is matched by those names.

**Rejected.**

- A label that depends on the name alone. `x[ICE 1]`, `x[ICE_1]`, `x[ICE-1]` and `x[ICE,1]` all have the documented label `x(ICE_1)`, and
  only one could keep it. Existing starts and fix files with dates or tuples would stop matching, and `values.get(label, 0)` would read 0.
- Giving the plain label to the simplest of the colliding names. That passes the tester's case, but if week 1 had only `ICE-1`, it
  assigns that duty's value to `ICE 1`.

**Tests.** `test_start_matches_after_a_label_collision_changes` and `test_returned_values_match_by_name`.

**Still open.** A job stores only labels. So `start_job` and a downloaded plan are refused if a label has become ambiguous, and a variable that
replaces another with the same label takes its value. The tester's test in `tests/bugs` is expected to fail. The two models that have only `ICE 1`
or only `ICE-1` give identical jobs, so no reader can tell them apart. Injective labels in the job alone would keep the plugin's interface, but
would rename most variables in downloaded plans, and scripts that look them up would read 0 without an error.

The plugin now warns whenever it matches such a label without its name (`test_label_without_its_name_draws_a_warning`). It does not for the commas of a tuple, which would take
an index of another dimension. That is no fix. Two ways to store the names were rejected:

- A fingerprint of the indices' punctuation in the job's model name. It decides the tester's case, but not a model that has both `ICE 1` and `RE-7`, and no file.
- Extra columns with the names. They would appear in downloaded plans, or need a new request to read them.
