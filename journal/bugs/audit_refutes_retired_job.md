# The export of a retired job of 0.2.0 had the wrong format version

**Found by** the ledger tester.

**How it showed.** An export that passed with 0.2.0 was refuted after the upgrade: "row cover has activity 0.9999999".

**Cause.** Version 3 states that `original_mps` includes the allowances. The stored model of that job has the sides of the file.

**Fix.** A retired or unchecked job with such a model is exported as version 2. A job that passed the check after the upgrade keeps the stricter version 3.

**Cost.** None.

**Test.** `test_audit_refutes_retired_job`.
