# A cutoff excludes the reported optimum of a model with times near 1.7e9 (open)

**Found by** the core tester.

**How it shows.** A tour with time windows is `optimal` at 91.3933861. With that value or 91.393387 as `--cutoff`, it ends as `cutoff`.
With 91.3933904 it is `optimal` at 91.3933861 again. 6533434 reports the optimum 91.3933904, and the same statuses for these cutoffs.
The cutoffs 91.393388 and 91.393389 give `optimal` at 91.39338795 and 91.39338898, with bounds above 91.3933861.

**Probable cause**, not traced. Adjacent doubles near 1.7e9 differ by 2.4e-7. The reported solution gains 4e-6 from violations of that size,
which the pruning under a cutoff does not allow for. No fix was tried.

**Test.** `test_cutoff_at_optimum_with_epoch_times`, expected to fail.
