# The audit refutes `unbounded` at an earlier level

**Found by** the fuzzer of audit exports, at seed 7910150.

**How it showed.** A time limit stopped a job in its last level, with the first one unproven. The resumed job returned to the first level, and rightly ended as `unbounded`, which HiGHS confirms.
The checker exited with 1: "the status is unbounded, but HiGHS proves the bound 290669.66".

**Cause.** `select_level` gave the job's status to the section of the last level even if another level was current. That bound belongs to the last level, which claims no such status.

**Fix.** As for the other levels, such a section counts as `running`, so its tree is now checked too. The section of the current level still has to prove the status.

**Test.** `test_only_current_level_must_be_unbounded`, which also requires the refutation if the current level is bounded.
