# Repeated submits that were refused, or silently kept the job's limits

Both were found by the history tester, the second from the code.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `replanning_retry_refused_after_upgrade` | The repeat of a submit of 6533434 with `--start-job`, `--change-penalty` and an indicator was a `conflict` | That job has no submission hash, so the leader treated the submit as new, and built the model by the current rules | It builds the model by the rules of the stored job | `repeated_replanning_submit_finds_its_stored_job` |
| `repeated_submit_ignores_new_limits` | A repeat with a smaller `--gap` returned the job with its earlier gap, without a message | The limits are not compared, since an `update` may have changed them | The reply has a warning | The test of this name |

A `conflict` would break programs that compute a deadline again for each retry. Applying the limits would let a late retry undo an `update`.

A start that a worker could not repair was `ignored` with an empty message. It now has a reason.

**Cost.** None.
