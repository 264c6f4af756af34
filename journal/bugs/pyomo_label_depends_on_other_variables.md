# A Pyomo variable's label depends on the other variables

**Found by** the clients tester.

**How it showed.** Week 2 added `duty[ICE-1]` beside `duty[ICE 1]`. The start from week 1 no longer matched, and `change_penalty` kept
another plan. Removing or fixing one of the two had the same effect.

**Cause.** A label gets a hash only if it collides in the current model.

**Fix.** The plugin reads the labels of `start`, `fix` and `start_job`. A variable keeps its hash if they have it. A label without a hash
that now denotes several variables is refused as ambiguous. Fixed variables are columns, so fixing one changes no label.
The plugin's `result.values` also has the Pyomo name of each label. As a `start` or `fix`, it is matched by those names.

On a cluster, the plugin also submits a hash of each variable's name as `variable_keys`, which the job stores after its model. If both jobs have keys, the coordinator
matches `start_job` by them. The labels and the solution files are unchanged. That costs about 12 bytes of the stored model for each variable.

**Rejected.**

- A label that depends on the name alone. `x[ICE 1]`, `x[ICE_1]`, `x[ICE-1]` and `x[ICE,1]` all have the documented label `x(ICE_1)`, and
  only one could keep it. Existing starts and fix files with dates or tuples would stop matching, and `values.get(label, 0)` would read 0.
- Giving the plain label to the simplest of the colliding names. That passes the tester's case, but if week 1 had only `ICE-1`, it
  assigns that duty's value to `ICE 1`.

**Tests.** `test_start_matches_after_a_label_collision_changes`, `test_returned_values_match_by_name` and `test_pyomo_label_depends_on_other_variables.py`.

**Still open.** A solution file has only labels, as does a job without keys. It is refused if a label has become ambiguous, and a variable that replaces another with
the same label takes its value, with a warning (`test_replaced_variable_takes_value_from_file`). No fix is possible while existing files remain starts: the two models
that have only `ICE 1` or only `ICE-1` give identical files. Injective labels in new files would rename most variables in downloaded plans, and scripts that look them
up would read 0 without an error. Further lines or words would break the programs that split each line into a name and a value, the Python client of 6533434 among them.

Two other ways to store the names in the job were rejected:

- A fingerprint of the indices' punctuation in the job's model name. It decides the tester's case, but not a model that has both `ICE 1` and `RE-7`, and no file.
- Extra columns with the names. They would appear in downloaded plans, or need a new request to read them.

**Later.** The open case is now [refused as ambiguous](../decisions/ambiguous-input.md).
