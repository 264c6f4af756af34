# The status and the export had different bounds for a proven level

**Found by** the ledger tester.

**How it showed.** With costs in cents, the checker refuted a true optimum: "the job's bound is 801.2499999499996, but the header's is 801.25".

**Cause.** `replace_search` copied the level's bound before `close_optimal_search` raised that of the suspended search.

**Fix.** It copies the bound afterwards, for jobs with a plan order. Older jobs keep the old rule so that their log replays, and their export takes the level's bound from its search.

**Cost.** None.

**Test.** `test_audit_refutes_proven_fractional_level`, and the case `cents` of `test_audit_refutes_retired_job`.
