# The default penalty delays a solve and its stop

**Found by** the tester of the request fixes.

**How it showed.** On a random sparse LP of 8,000 rows and columns, `--relax-rows` without a penalty took about 40 s before the job
existed. A local solve ignored SIGTERM and `--time-limit` meanwhile, and an abandoned submit kept one of the leader's four
preparation permits. A regression.

**Cause.** The work limit of the penalty's LP counted iterations times nonzeros, which misses the fill of the factors. Nothing could
stop that LP.

**Fix.** The LP also ends at 2e10 of the simplex's estimated cycles. It polls a token that is cancelled when the request is dropped.
A local solve abandons its submit 2 s after a stop signal. `--time-limit` bounds the LP since [a later fix](time_limit_does_not_interrupt_penalty_lp.md).

**Tests.** `test_default_penalty_delays_stop`, and the two `penalty_lp_*` tests in `crates/solver/search/tests/default_penalty.rs`.
The shorter preparation weakens the triggers of `follower_times_out_small_submit` and `replace_blocks_solutions_of_other_job`, so
those fixes also have `small_submit_is_a_long_operation` and `solution_lock_blocks_only_its_job_while_that_is_active`.

**Cost.** An LP that needs more cycles gets the estimated penalty, as one beyond the iteration limit does. With `--time-limit 0.1`,
that model takes 7.6 s instead of 47.2 s, and gets the same penalty (one run each, with assertions).
