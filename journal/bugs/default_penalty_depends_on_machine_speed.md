# The default penalty depended on the machine's speed

**Found by** the developer of the [penalty trials](default_penalty_avoidable_violation.md), when their test ran under load.

**How it showed.** One command gave a plan without a violation on an idle machine, and one with an avoidable violation on a loaded one.

**Cause.** A trial ended after 3 s of wall-clock time, and all trials after 10 s or a quarter of `--time-limit`.

**Fix.** A trial runs on one thread without tasks or tree restarts, and ends after 2 s of the search's estimated work. All trials get 10 s of it, or a tenth
of `--time-limit`.

**Failed attempt.** With the estimate as it was, `ej` and `dsbmip` with all rows relaxed took over 40 s. It omitted the loading of long paths, and
exact certifications. A trial now counts both. Its limit also interrupts a slice, which had taken up to 1.7 s of a `--time-limit` of 1 s.

A trial also ends after 20 times its limit in processor time, and at least 10 s, in case the estimate omits another loop. Load does not affect that,
and none of 46 MIPLIB models reached it. It is too late for a short time limit, so a job with one also has a [timeout](penalty_trials_overrun_time_limit.md).

**Tests.** `trials_end_with_their_share_of_the_time_limit` and `unfinished_trial_spends_the_same_work_in_each_run`.
`test_penalty_trials_leave_avoidable_violation` no longer skips under load. 300 random fixed-charge models have the same status and violation as before.

**Cost.** The submit of a model that the trials cannot solve took 3.0 to 3.8 s. It now takes up to 11.2 s (`dsbmip`), and over 4 s for 4 of the 46 models.
With `--time-limit 1` it takes up to 0.5 s, and 1.0 s for `mkc` (one run each, with assertions, on a loaded machine).
