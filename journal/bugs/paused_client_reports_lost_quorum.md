# A suspended client reports a lost quorum

**Found by** the tester of the clients, as a lead.

**How it showed.** A `submit` was suspended for 9 s during its upload, as by Ctrl-Z. It then ended with "quorum was lost after the change was proposed", although the cluster was healthy. The Python client did the same.

**Cause.** The 8 s without a leader were measured on the system clock. They had passed when the process continued, so the search for the leader failed before its first probe.

**Fix.** Both clients have a `Deadline`, for which the time between two readings counts at most 3 s. No wait between two readings is longer.

**Rejected.** A new deadline if the old one is found exceeded by over a second: a suspension of 8 to 9 s would still fail.

**Cost.** None. **Test.** The test of this name.
