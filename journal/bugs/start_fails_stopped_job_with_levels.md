# A start for an earlier level failed a stopped job

**Found by** the review tester.

**How it showed.** A repeated submit with a better start turned `cutoff` into `failed` with an internal error, and left `gap_limit` without a gap.

**Cause.** `add_start_after_end` compared the objectives of two different levels, and kept a status that belonged to the discarded one.

**Fix.** A start that discards levels leaves the job `cancelled`, with a `detail` that says why, and clears its stall time. `time_limit` claims nothing, and stays.

**Tests.** `test_start_fails_stopped_job_with_levels`.
