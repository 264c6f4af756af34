# The trials of a default penalty overran `--time-limit`

**Found by** the tester of the late fixes. It was a regression of the [limit by counted work](default_penalty_depends_on_machine_speed.md).

**How it showed.** A big-M schedule of six jobs with `--relax-rows 'd*' --time-limit 2` ran for 9.8 s and had no solution.

**Cause.** A trial spent its time in `complete_solution`, which repairs inexact solutions and counted no work. The trials counted 0.16 s
in all, and their limit of processor time is at least 10 s.

**Fix.** A trial counts these repairs. In case other work is underestimated, the trials of a job with a time limit also end after 40% of it
in wall-clock time, and at least 0.2 s. That is four times their share of work. The command now ends after 2.0 s with a solution.

**Rejected.** A lower limit of processor time would not hold the time limit under load.

**Tests.** `repairs_count_toward_the_work_limit_of_trials` and `trials_end_with_their_share_of_the_time_limit`. The latter required that
a trial go on after 0.3 s of a limit of 1 s, which load could now fail. It requires that after 0.45 s without a limit and with a long one, and a stop with 1 s.

**Cost.** A job with a time limit gets the estimated penalty if its trials run over four times slower than estimated. Trials with many repairs reach their work limit sooner.
Of 112 small models with `--time-limit 3`, the 92 that were optimal still are, and one of them has a penalty ten times as high. Two had taken over 12 s without a
solution, and now have one after 3.0 s.
