# `resume` turned a refuted proof into `optimal`

**Found by** the review tester. An exactly feasible start below the bound failed the job, as documented. `resume` then reported
`optimal` at once, without a worker.

**Cause.** Only the status and the message recorded the refutation. `resume` reset both, and kept the tree and the bound.

**Fix.** `JobRecord::is_bound_refuted` follows from the incumbent and the bound, so it also holds for stored jobs. Such a job is not
resumable, and the refusal names `--start-job`. A local solve starts a new search from the solution. The `Resume` entries of earlier
logs replay as before.

**Test.** `job_with_a_refuted_bound_cannot_resume` in `crates/cluster/ledger/tests/requests.rs`, which needs no second bug for the invalid bound.

**Cost.** The tree of such a job is lost, since any of its leaves may be wrong.
