# The upgraded Python client could not repeat a submit of 0.3.0

**Found by** the late tester, in a review of [the count of violated rows](fixing_forgives_small_violation.md).

**How it showed.** A script of 0.3.0 submits a plain integer model with a request id, and with `fix=result.values` or with `start=result.values` and `change_penalty`. The job survives the upgrade.
The same script with the new client got `conflict`: "request id "week-12-fix" belongs to job 3, which has another model or options". A new id would start the search again.
A local solve with `data_dir` was refused as "a different model".

**Promise.** J38, and docs/user/cli.md: retries with one request id give one job, and only another model is a `conflict`.

**Cause.** Since 2aae489c, `encode_assignment` sent the first line of the solution file instead of `=obj= 0`, also without relaxed rows.
`hash_model_files` and `hash_model_inputs` hash the bytes of the fix file and of the reference.

**Fix.** The client sends that line only for `fix` with `relax_rows`, the one case in which the job's model depends on it.

**Still open:** that case. Two ways were considered, and neither was built:

- The hash cannot omit the line, because stored hashes include it.
- A repeated submit could also try the hash with `=obj= 0`. The two files can have different charges, so it would return the job of another model, with the discount that 2aae489c removes.

**Test.** The test of this name. Its case of `fix` with `relax_rows` is expected to fail.

**In 0.3.0.** No. This is a regression of 2aae489c.
