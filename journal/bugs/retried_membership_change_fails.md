# The retry of a membership change failed, although the change took effect

Found by the history tester. A second attempt that arrived while the first was committing got `failed`, so the command did not rewrite `cluster.toml`.
openraft refuses a change while another is uncommitted, and that refusal was passed on as final.

An attempt now waits for the newest membership to commit before it looks at the members. If another change still overtakes it, the error is `outcome_unknown`,
which clients retry. A removal also derives its joint membership from the current voters, not from those before its poll.

Between the fix of `delayed_replica_remove_undoes_add` and this one, that refusal was also stored as the result of the request id. The links tester found
that as `duplicate_membership_attempt_stores_false_refusal`, which has a test of its name.

Tests: `test_retried_membership_change_fails` and `overlapping_attempts_of_a_change_are_not_rejected`.
