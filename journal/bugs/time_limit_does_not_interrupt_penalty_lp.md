# `--time-limit` did not limit the LPs of a default penalty

**Found by** [the tester of the request fixes](default_penalty_delays_stop.md). With `--time-limit 0.1`, a sparse LP of 8,000 rows took 8.6 s of
processor time (one run, with assertions), and under 2 s with a stated penalty.

**Cause.** These LPs had a fixed work limit, so that each run of a `--data-dir` derived the same model. That reason has lapsed, since a repeated submit
takes the penalty from the stored model.

**Fix.** The time limit lowers their limit of 2e10 estimated cycles to 3e9 for each second, and to no less than 1e9. A clock would make the penalty
[depend on the machine](default_penalty_depends_on_machine_speed.md).

**Test.** The test of this name. `test_time_limit_omits_preparation` required the overrun as evidence that this time is counted. That assertion moved, with its
threshold, to `test_job_without_workers_has_the_time_of_its_preparation`, whose job has no limit.

**Cost.** A job whose limit is below 7 s, and too short for these LPs, gets the estimated penalty. It keeps that penalty when it is resumed.
