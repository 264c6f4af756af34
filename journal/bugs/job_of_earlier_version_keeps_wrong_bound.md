# This version certified the wrong proof of an earlier one

**Found by** the [review of the manual's exceptions](../decisions/stated-exceptions.md).

**How it showed.** 6533434 presolved `x <= 1.9999999999999998` to `x <= 1`. Resumed by this version, that job had the bound -100,000, and
ended as `gap_limit`. A feasible point costs under -190,000. A better start failed the job for good.

**Cause.** A stored job kept its presolve result, cuts, closed regions and bound, and this version finished that proof.

**Both promises cannot be kept.** P3 says that a bound is valid, and that it never weakens. The earlier version has reported -100,000 for
this job, and every valid bound is lower. So for a wrong job one half has to give way. The tree stores no certificates, so only a second search
tells a wrong bound from a right one. Until then, either every such job loses its bound, or a wrong one keeps it.

**Fix.** The leader appends `MarkInheritedJobs` before its first other entry, so all earlier entries replay as they did. After it:

- A stopped job reports its stored results.
- A running job continues its tree, so its plan arrives as early as without the upgrade. It has a warning, and `--absolute-gap` ignores its bound.
- Where the job would end with a proof, or a solution refutes its bound, the ledger discards all but the solution. The warning keeps the first result.
- Clients keep seeing the first bound and count. They drop only on evidence against that job: a refuting solution, a second count that differs, or one of the two below.
- The leader normalizes the stored model as a submit does, checks the solution, and appends `UpgradeJob`. The job then has rule version 1.
  If the model is widened or a bound was uncertified, the leader discards the stored search at once.

A job can now have two presolved models in turn, so root states and conflict messages name their run instead of their job.

| Not chosen | Reason |
|---|---|
| Discard every tree at the upgrade | It is simpler and proves sooner, but a search of days would lose its progress towards the plan |
| Keep the tree if a new presolve gives the same result | It misses the invalid network cut and the faults of the tolerances |
| Keep the proof of a model that has none of the faulty inputs | The changelog also lists false proofs from stale workers and damaged blobs, which no stored model or option excludes |
| Presolve the stored model again as it is | The rounding of near-integer sides is part of the submit, not of presolve |

**First attempt.** It withheld the bound of every continued job, and restarted its count from 0. That broke monotonicity for all the right jobs, and programs that read `bound`.
Its warning on stopped jobs also changed their stored status.

**Finished jobs.** A repeated local `solve` printed the stored `optimal` of 256.5 for a model with the optimum 151.5. It now repeats the proof in a temporary directory,
from the stored solution. A refuting solution goes to the stored job as a start, which resumes it. If the stored model excludes that solution, the count differs or the
stored solution is invalid, a new job replaces it. Reopening the stored job instead would have discarded a right proof and its audit log whenever the second search is interrupted.
Of 652 small jobs that 6533434 had finished, many on models with its known faults, 30 were corrected to the result of a new solve. The others kept their id, status and objective.
Each repetition of such a command takes the time of that search, within its `--time-limit`.

**Still open.** `status`, `wait` and `recover` report a wrong stored bound or final status until there is evidence against it (`test_stored_bound_stays_until_refuted`), and so
does a `solve` that stops before its second search finds any. No fix is possible for a reader: it cannot search, and withholding every stored result would lose the right ones.
A misread model stays too, since a cluster does not store the file.

**Tests.** `test_job_of_earlier_version_keeps_wrong_bound.py` and `crates/cluster/ledger/tests/inheritance.rs`. The two resumed fixtures of `stored_job.rs` also
assert the result of the stored tree, which the second search would otherwise hide, and that bound and counts never fall. Of 29 MIPLIB jobs that the earlier versions
stopped after 0.05 s, 20 ended as `optimal` within 4 s of their resumption, each with the optimum of a new job. The others reached that limit.

**Cost.** A proof takes the rest of the stored search plus a whole new one. `--absolute-gap` waits for that one too.
A job whose solution is invalid [ends as `failed`](upgrade_discards_valid_rounded_solution.md).
