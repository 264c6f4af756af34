# The upgraded Python client cannot repeat a submit of 0.3.0 (open)

**Found by** the late tester, in a review of [the count of violated rows](fixing_forgives_small_violation.md).

**How it showed.** A script of 0.3.0 submits a plain integer model with a request id, and with `fix=result.values` or with `start=result.values` and `change_penalty`. The job survives the upgrade.
The same script with the new client gets `conflict`: "request id "week-12-fix" belongs to job 3, which has another model or options". A new id would start the search again.
A local solve with `data_dir` is refused as "a different model".
The client of 0.3.0, and that of the commit before 2aae489c, find the job on the upgraded cluster.

**Promise.** J38, and docs/cli.md: retries with one request id give one job, and only another model is a `conflict`.

**Cause.** `encode_assignment` in clients/python/src/shunter/types.py now sends the first line of the solution file instead of `=obj= 0`, also without relaxed rows.
`hash_model_files` and `hash_model_inputs` hash the bytes of the fix file and of the reference.

**Test.** The test of this name, which is expected to fail.

**In 0.3.0.** No. This is a regression of 2aae489c.
