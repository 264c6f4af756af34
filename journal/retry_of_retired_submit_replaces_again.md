# The repeated submit of a retired job applies its relations again (open)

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

**Test.** `test_retry_of_retired_submit_replaces_again`, which is expected to fail.
