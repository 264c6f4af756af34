# `--time-limit` does not interrupt the LPs of a default penalty (open)

**Found by** [the tester of the request fixes](default_penalty_delays_stop.md). With `--time-limit 0.1`, a sparse LP of 8,000 rows takes 8.6 s of
processor time (one run, with assertions), and under 2 s with a stated penalty.

**Cause.** These LPs end at a work limit only. The penalty is part of the model's hash, so it must be the same in each run. Their time
[counts as running time](time-limit-accounting.md). No further fix was tried.

**Test.** The test of this name, which is expected to fail. The mark is not strict, since the time depends on the processor.
