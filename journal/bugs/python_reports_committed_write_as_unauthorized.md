# A committed write was reported as `unauthorized`

**Found by** the leads tester.

**How it showed.** The reply to a submit was lost, and the token was then revoked. The Python client raised `unauthorized`, while the job ran.

**Cause.** After an attempt with an unknown outcome, only the lack of a leader became `outcome_unknown`. The command line had the same gap between its probe and its retry.

**Fix.** In both clients, every error after such an attempt is `outcome_unknown`, unless it is the leader's answer to the request itself, which the ledger stores for all attempts.
That excludes a failed search for the leader, a certificate that does not verify, and `unauthorized`. The message names the later refusal.

**Test.** `test_python_reports_committed_write_as_unauthorized.py`.

**Cost.** A write that was refused for a revoked token, and whose reply was lost, is `outcome_unknown` too.
