# Eight wagon types made message passing panic

**Found by** the tester of model shapes.

**How it showed.** Each search of a small circulation ended with "each group has a scope", and a larger job failed.

**Cause.** One size of patterns can add thousands, so a group exceeded the 4,000 tuples of a table and got no scope. Only the creation of a source was
guarded, so the panic of an optional method ended the whole search.

**Fix.** `Scopes::new` returns `None` if a group has no scope, and the model gets no dives. `run_optional_method` confines a panic of a heuristic or
an optional source to that method, and disables it. A task that runs inside an interrupted job reports its own panic, so that an enclosing heuristic
cannot absorb one of the root. Builds with assertions and runs with a witness still fail.

**Not chosen.** Cutting the patterns of a size at 400. They are listed in lexicographic order, so the cut would keep only the first types, and it
would change the models that have 400 to 4,000.

**Cost.** Such a model gets no message passing.

**Tests.** `test_many_vehicle_types_panic_message_passing` and `panic_disables_only_its_heuristic`. No test makes a task source panic.
