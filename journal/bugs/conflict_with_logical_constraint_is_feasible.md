# A conflict of a model with logical constraints had a solution

**Found by** the clients tester.

**Symptom.** For `night: z = 1 -> x <= 40`, `capacity: x + y <= 100` and `demand: x >= 150`, the conflict was `night` and
`demand`, which `x = 150` satisfies.

**Cause.** A conflict is found in the linear form. There, the big-M of an indicator and the linking rows of SOS members and
semicontinuous columns contain bounds that were derived from other rows, and two indicators can become a column bound.
Nothing recorded these dependencies.

**Fix.** The model blob stores the propagation steps and the indicator pairs behind those bounds (`Derivations`). The worker
adds the constraints on which a conflict depends, and then drops each constraint without which presolve or a Farkas ray still
proves infeasibility. That test uses only linear rows and bounds whose sources are still in the set. The second side of an
indicator and the linking rows of a set now appear under the name of their constraint.

The list of additions alone is valid but misleading: it keeps `night`, whose removal changes nothing. Deriving the sources from an
old blob is not possible, since it has neither the stated bounds nor the indicators. So a stored job of rule version 0 keeps its
conflict, and a submission is compared with it in the old form, which lets `--data-dir` resume.

**Tests.** `crates/solver/search/tests/logical_conflicts.rs` enumerates 3,000 seeded models, and also requires that the untranslated
conflicts fail that check. `test_conflict_with_logical_constraint_is_feasible.py` has the reported case.

**Cost.** The blob of a model with logical constraints grows by one record per logical row and per propagation step in use.
The filter runs on conflicts of up to 200 constraints, for at most 10 s.
