# Writes that took effect twice, or were reported wrongly

| Bug | Found by | How it showed |
|---|---|---|
| `update_reports_success_without_effect` | The history tester | An attempt was lost, the job stopped before the retry, and `update` exited with 0 without a change |
| `delayed_attempt_overwrites_later_update` | The history tester | A late attempt of one `update` undid the next |
| `retried_resume_removes_time_limit` | The history tester | The retry of a `resume` found the limit expired, and removed it |
| `repeated_resume_or_update_reports_an_error` | The clients tester | The retry of a change that had ended its job was refused |
| `submit_retry_with_start_job_is_a_conflict` | The clients tester | `--start-job` improved between two attempts, so `--change-penalty` built another model |
| `python_submit_with_request_id_none_duplicates_job` | The clients tester | With `request_id=None`, each attempt created a job |

**Cause.** Clients repeat every write, but only a submit had an identity. For the others, the clients and the leader guessed the
outcome from the job's later state.

**Fix.** Both clients send one `Shunter-Request-Id` with all attempts of a call. The ledger stores the result of the first
`Action::Request` with that id, and returns it for the others. The guesses are gone, and the ledger decides which limits have expired.

- Refusals are stored too, or a delayed attempt could apply after a reported `conflict`. That includes the leader's own refusals, such
  as an unknown `--start-job`: it commits them as `Operation::RecordResult`, whose reply is a success if another attempt came first.
- The results are in one table and not with their job, as first planned. The result of a `delete`, and an `unknown_job` for an id that
  is assigned later, have no job. A result is dropped when it is 7 days old and 10,000 later ones exist.
- The header of a submit is not its `request_id` option. Users correct a refused submit and repeat it under the same option.
- A submit whose `request_id` has a job does not read `--start-job`. If that job's solution is the reference of a penalty, a hash of the
  submitted files and penalties identifies the job instead of the model blob.

**Tests.** The six of `tests/regressions` with these names, `crates/cluster/ledger/tests/requests.rs`, and `requests.rs` of the end-to-end tests.
`tests/faults/tests/test_requests.py` loses, delays and duplicates attempts of every write across failovers, and compares the jobs with a reference.
`unknown_job_is_a_success_only_after_a_lost_reply_to_the_delete` asserted one of the guesses, and is now
`refusal_after_a_lost_reply_stays_a_refusal`.

**Cost.** Storage format 4. A refused write takes a log entry, and a submit encodes its model once more, for the hash. Not measured.
A write without the header still applies each time.
