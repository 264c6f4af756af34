# This version certified the wrong proof of an earlier one

**Found by** the [review of the manual's exceptions](stated-exceptions.md).

**How it showed.** 6533434 presolved `x <= 1.9999999999999998` to `x <= 1`. Resumed by this version, that job had the bound -100,000, and
ended as `gap_limit`. A feasible point costs under -190,000. A better start failed the job for good.

**Cause.** A stored job kept its presolve result, cuts, closed regions and bound, and this version finished that proof.

**Both promises cannot be kept.** P3 says that a bound is valid, and that it never weakens. The earlier version has reported -100,000 for
this job, and every valid bound is lower. So one half has to give way, and it is monotonicity. A right bound could stay, but the tree
stores no certificates, so only a second search tells it from a wrong one.

**Fix.** The leader appends `MarkInheritedJobs` before its first other entry, so all earlier entries replay as they did. After it:

- A stopped job reports its stored results, with a warning.
- A running job continues its tree, so its plan arrives as early as without the upgrade. Its bound moves from `bound` to a warning.
- Where the job would end with a proof, or a solution refutes its bound, the ledger discards all but the solution. The warning keeps the first result.
- The leader normalizes the stored model as a submit does, checks the solution as a start, and appends `UpgradeJob`. The job then has rule version 1.
  If the model changes, the solution is refused or a bound was uncertified, the leader discards the stored search at once.

A job can now have two presolved models in turn, so root states and conflict messages name their run instead of their job.

| Not chosen | Reason |
|---|---|
| Discard every tree at the upgrade | It is simpler and proves sooner, but a search of days would lose its progress towards the plan |
| Keep the tree if a new presolve gives the same result | It misses the invalid network cut and the faults of the tolerances |
| Report the stored bound until the second search | A job that ends at its time limit, as most rail jobs do, would still report it, and `--absolute-gap` would stop on it |
| Presolve the stored model again as it is | The rounding of near-integer sides is part of the submit, not of presolve |

**What stays.** The results of jobs that an earlier version stopped, until they are resumed. A model that it misread, since a cluster does not store the file.

**Tests.** `test_job_of_earlier_version_keeps_wrong_bound.py` and `crates/ledger/tests/inheritance.rs`. The two resumed fixtures of `stored_job.rs` also
assert the result of the stored tree, which the second search would otherwise hide. Of 29 MIPLIB jobs that the earlier versions
stopped after 0.05 s, 20 ended as `optimal` within 4 s of their resumption, each with the optimum of a new job. The others reached that limit.

**Cost.** A proof takes the rest of the stored search plus a whole new one. Such a job has no `bound` or `gap` until the second search.
P2 gives way for a stored solution that this version refuses.
