# The fault checker reported a job with a deadline as overtaking

**Found by** repeating the suite on slower machines: the scenario `requests` failed in 1 of 10 runs with "job 5 overtook job 3".

**Cause.** Job 5 had a deadline, so it got the second worker, as docs/user/sharing.md says. `check_queue` allowed for that, but looked for the deadline in the recorded statuses, from which the recorder removes the options.

**Fix.** The check reads the submit's request. The failed run's history passes, and the doctored history without a deadline still fails.
The first version exempted every job with a deadline. Its second reader showed that this passes one that overtakes an older job with a deadline, so the exemption now needs an older job without one.

**Test.** "job with a deadline that starts before an older one" in tests/faults/tests/test_checks.py.
