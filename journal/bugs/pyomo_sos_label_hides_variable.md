# A Pyomo variable with the label of an SOS got no value

**Found by** a tester. 6533434 did not have this bug.

**How it showed.** The variable `route.choice[1]` and the set `route_choice[1]` both have the label `route_choice(1)`. The solve ended as `optimal`,
but the variable kept its previous value, and a warm start lacked it.

**Cause.** Labels are unique only within a component type. In the map from labels to components, the set replaced the variable.

**Fix.** In that map, a variable takes precedence over a component of any other type. The LP file is unchanged, so stored jobs and starts still match.

**Test.** `test_pyomo_sos_label_hides_variable`.
