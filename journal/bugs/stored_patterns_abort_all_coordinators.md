# The stored options of jobs aborted all coordinators

**Found by** the leads tester.

**How it showed.** About 80 submits with 4.2 MB of `relax_rows` patterns aborted the coordinators under `ulimit -d` of 1 GiB, also at their restart.

**Cause.** Each replica holds the options of every job, and copies them into its log and its snapshots. The limit of a request counted only the open trees, and a small request was always admitted.

**Fix.** The estimate of the ledger counts three times the options, history, log and solutions of each job, and the trees of suspended levels. It lowers the limit of a request. From half of the memory on,
every submit is refused, while `cancel`, `delete`, a status and a page of the list still work.

**Rejected.** A lower limit on the patterns would refuse documented input, and only delay the abort.

**Cost.** The tester's coordinators take 22 such jobs.

**Test.** `test_stored_patterns_abort_all_coordinators.py`, with submits that are each small.
