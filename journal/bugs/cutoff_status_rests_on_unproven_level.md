# `cutoff` rested on an unproven level

**Found by** the review tester.

**How it showed.** A job with three levels ended for good as `cutoff`, although its optimum was within the cutoff.

**Cause.** `settle_level` passed on the status of a search without an incumbent. But a better first level can worsen the second, which widens the limit of the third.

**Fix.** `Cutoff` is an outcome of the last level, and ends the job only if every earlier level is proven. Until then the job returns to those, whatever its gap. In the same place, a level without any solution now fails a job that has a plan, instead of calling it infeasible.

**Cost.** Such a job runs until its limit or `--stall-time` if the earlier level cannot be proven, also with two levels, where the old claim was true.

**Tests.** `test_cutoff_status_rests_on_unproven_level`; `cutoff_waits_for_the_proof_of_each_earlier_level_also_across_a_stop`; `empty_level_fails_the_job_and_keeps_its_plan`.
