# A lost `BeginTerm` hides a rollback by one command

**Found by** reading the limits in `commit-marks.md` (K15). It was never seen in a run.

**Cause.** `BeginTerm` and the command after it were two proposals, and the queue can drop one batch and pass the next. The command then counted under
the previous term, so it took the identity of a command that the rollback had lost.

**Fix.** From cluster version 5 on, the command carries the term id, until one such command has been applied. Awaiting `BeginTerm` would have needed
no new field, but `propose` must append in the order of its calls without waiting.

**Test.** `first_command_of_a_leader_carries_its_term_id` in `crates/checks/emulate/tests/cluster/rollbacks.rs`. It shows that there is no separate entry to lose.
**Cost.** A new stored field, and one entry less for each term.
