# After a submit without a job, a model that fitted was refused as too large

**Found by** the storage tester, as a regression from [the space check](model_that_fits_only_the_leader_prevents_delete.md).

**How it showed.** The followers had 35 MiB free. A submit of 22 MiB was killed after its upload, and the next model of that size was refused.

**Cause.** The check counted a blob that was never proposed for as long as the leader stored it, which is 10 minutes.

**Fix.** A blob counts while the log refers to it, or while the request that stored it runs. Other writers, such as a worker's upload, propose at once, so their blob counts for 1 s.

**Test.** `test_abandoned_submit_causes_false_space_refusal.py`. Its submit ends at a start that does not fit, which needs no timing.
