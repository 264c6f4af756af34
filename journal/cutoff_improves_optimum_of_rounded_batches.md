# A cutoff improves the optimum of a model with rounded batch sizes (open)

**Found by** the numbers tester.

**How it shows.** A lot-sizing model with 5 rows is `optimal` at 1153.0877, and at 1152.7254 with that value as `--cutoff`.
6533434 reports 1150.8877 in both cases. `check` accepts that solution, and with it as the start the job is `optimal` at 1150.8877.

**Cause.** Both better plans make 9 batches of 33.333333, which leaves a stock of -3e-6 in the third period. Three rows and one bound share that shortage,
so the plans need a violation of at least 7.5e-7. A solution may use 1e-6, but a ray covers 5e-7, so the plain search can prune them.
A job with a cutoff also [searches the widened problem](own-solution-round-trip.md), which probably supplies the plan (not traced).

No fix was tried. The same entry records the failure of wider rays.

**Test.** `test_cutoff_improves_optimum_of_rounded_batches`, expected to fail.
