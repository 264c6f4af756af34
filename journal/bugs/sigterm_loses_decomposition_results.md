# SIGTERM lost up to 40 s of the decomposition

**Found by** a tester, from the code. A terminating combiner has to commit its root states, but that of the decomposition published only at its interval.

**Cause.** It never called `Job::is_state_requested`, so the worker did not know that it had unpublished results. Also, no kind was sure to get a thread within the 2 s of the handover.

**Fix.** The combiner polls for the request while it has unpublished results. Each requested state has a reserved thread.

**Tests.** `terminating_combiner_publishes_its_results` in `decompose`, and `a_requested_state_has_a_reserved_thread` in `task`.

**Cost.** One more state for each terminated combiner.
