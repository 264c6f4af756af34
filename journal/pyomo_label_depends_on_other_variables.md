# A Pyomo variable's label depends on the other variables

**Found by** the clients tester.

**How it showed.** Week 2 added `duty[ICE-1]` beside `duty[ICE 1]`. The start from week 1 no longer matched, and `change_penalty` kept
another plan. Removing or fixing one of the two had the same effect.

**Cause.** A label gets a hash only if it collides in the current model.

**Fix.** The plugin reads the labels of `start`, `fix` and `start_job`. A variable keeps its hash if they have it. A label without a hash
that now denotes several variables is refused as ambiguous. Fixed variables are columns, so fixing one changes no label.

**Rejected.**

- A label that depends on the name alone. `x[ICE 1]`, `x[ICE_1]`, `x[ICE-1]` and `x[ICE,1]` all have the documented label `x(ICE_1)`, and
  only one could keep it. Existing starts and fix files with dates or tuples would stop matching, and `values.get(label, 0)` would read 0.
- Giving the plain label to the simplest of the colliding names. That passes the tester's case, but if week 1 had only `ICE-1`, it
  assigns that duty's value to `ICE 1`.

**Tests.** `test_start_matches_after_a_label_collision_changes`.

**Still open.** The tester's case is refused, not solved, so its test in `tests/bugs` is expected to fail. A variable that replaces another
with the same label takes its start value. Both need the solution to record Pyomo's names.
