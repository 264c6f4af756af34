# A restart for a smaller gap chose another default penalty

**Found by** a tester.

**How it showed.** 6533434 stopped a solve with `--relax-rows 'b*' --gap 0.3` at 999,965.4. The same `solve` with `--gap 0` reported 99,999,965.4 for the same plan.

**Cause.** Only a submit with the request id of a stored job reused its default penalty. The replacing job has a new id.

**Fix.** That submit takes the default penalty from the model of the replaced job. A job that is replaced for an invalid solution
by its repeated proof still gets the penalty of a new job.

**Cost.** The replacing job also keeps a penalty that [raises the cost](stored_default_penalty_raises_cost.md), as a resumed job does: in 2 of 1,000 random models.

**Tests.** Those of `test_smaller_gap_changes_default_penalty.py`.
