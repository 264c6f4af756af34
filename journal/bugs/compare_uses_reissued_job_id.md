# After a restore, a comparison used another job with the scenario's id

**Found by** the clients tester.

**How it showed.** `Client.compare_jobs` returned `better` for another user's job that had got the scenario's id, and `submit_job(after=...)` accepted that id.

**Cause.** A request carried the identity of one job only.

**Fix.** Both clients send the identities of all further jobs of a request in `Shunter-Other-Job-Identities`, which the same middleware checks. They also record the identity of a successor that `resume` returns.

**Other options.** A list in the existing header would make a coordinator of 0.3.0 refuse every such request during a rolling upgrade.

**Test.** `test_python_client_checks_every_job_id_of_a_call`.

**Cost.** One read of the ledger for each further job, and one request before a submit with `after`.
