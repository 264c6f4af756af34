# The retry of a submit was refused, because its model counted twice

**Found by** the tester of a coordinator's memory.

**How it showed.** A coordinator read 256 MiB as its limit, from a mock of `/proc/meminfo`. It accepted a model of 900,000 nonzeros with `--relax-rows`. The same command with the same `--request-id`
was then refused as `too_large`, until the job was cancelled. If a proxy dropped one reply instead, the client made 32 attempts and reported `outcome_unknown`. The repetition that this error advises
was refused as `too_large`, with exit code 2, while the job was running.

**Promise.** J12, J38 and J4: all attempts of a submit get the same outcome, and a retry returns the job.

**Cause.** `Reservation::estimate_job_bytes` in `crates/interface/api/src/http/memory.rs` adds the model of the submit to [those of the active jobs](active_models_exceed_resident_limit.md), which include it after the first attempt.
So a submit lowers the limit of its own retry. That affects an estimate above the floor of 41% that is within 96 bytes for each nonzero of the limit: with a penalty or levels,
the largest 27% of the accepted sizes on an idle cluster. A scenario of an active model is also counted twice. Any other job that starts between two attempts has the same effect.

**Earlier versions.** 0.3.0 returns the job.

**Fix.** The active jobs do not lower the limit of a submit whose request id belongs to a job of its user. That limit is then at least the first attempt's, whichever jobs have started since.
A scenario is a new submit, so its model still counts beside the active one.

**Test.** The test of this name.
