# The repeated submit of a retired job applies its relations again

**Found by** the levels tester.

**How it showed.** After an upgrade had retired some jobs of 0.3.0, their submits were repeated with the same request ids:

| Options | Result |
|---|---|
| `--start-job BASE --replace`, with BASE resumed since | BASE was cancelled a second time |
| `--start-job BASE`, with BASE deleted since | `unknown_job`, and no successor |
| `--after BASE --start-job BASE`, with BASE retired and repeated too | The job started from the retired BASE, which had no solution, instead of its successor |

Before the upgrade, the same repeats returned the stored jobs and changed nothing. It retires every stopped job with levels. A refuted leaf has the same effect.

**Promise.** Retries with one request id take effect once, and such a submit creates the successor of a retired job.

**Cause.** `prepare_submit` builds the successor with `prepare_new_job`, which resolves `start_job`, `after` and `replace` as for a first submit.

**Fix.** `submit_relations.rs` resolves the relations of a submit. If they equal those of the retired job, the successor inherits them, as that of `resume` does:

- It replaces no job.
- Its start is the one that the retired job has stored. That also keeps the reference of a change penalty if the source has improved or is deleted.
- It keeps a predecessor and a start source that were still pending, with the plan of a deleted source. If such a job has a successor, it follows that one.

Other relations apply as in a first submit, so `--start-job RETIRED` under the old request id works as documented.

**Rejected.** Keeping only the pending relations: the retirement of the predecessor ends the wait, so the result would depend on the order of the upgrade.

**Cost.** None. **Tests.** `test_retry_of_retired_submit_replaces_again.py`, one for each row above.
