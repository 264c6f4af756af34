# The upgrade kept a block bound that a rounded constant had raised

**Found by** the fixer of the upgrade's check, from the fix of [that bound](block_bound_omits_decimal_error.md).

**How it showed.** For the model of that entry, whose optimum is 807.653948, 0.3.0 stored `cutoff` for the cutoff 807.65395, and the bound 807.654143 at a time limit. The upgrade kept both.

**Cause.** The test for cancelling terms needed a solution. The test for a cutoff begins at 14 digits, and the constant -2600000000000.3 has 13 before its last place.

**Fix.** The test for cancelling terms also applies to the terms that every point has: the constant, and each cost times the smallest magnitude of its column.
It compares them with the smallest magnitude of the objective within the column bounds.

**Rejected.** Comparing them with the stored bound. A negative one can approach 0 after the verdict, while a worker of 0.3.0 still runs the job.

**Not examined.** Large decimal sides of linking rows whose terms cancel, in a job without a solution.

**Test.** The test of this name.
