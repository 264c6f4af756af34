# A refused membership change was reported as a failure

**Found by** the promises tester.

**How it showed.** A `replica remove` that would leave no quorum ended with `failed`, exit code 1 and HTTP status 500. The documented error for a state that
does not allow an operation is `conflict`, with exit code 2.

**Cause.** One error variant stood both for refusals and for faults, such as an unreachable replica.

**Fix.** That refusal is a `conflict`, and so is a `replica add` with the id or address of another member, or with a disk of another history.

**Test.** `test_refused_membership_change_is_a_conflict`.

**Cost.** A script that expects exit code 1 for these refusals gets 2.
