# Long names of objectives aborted a coordinator

**Found by** the files tester.

**How it showed.** 60 names of 20 MiB ended a coordinator that had 1 GiB.

**Cause.** The LP reader copied them without the length check of other names, and outside the memory estimate.

**Fix.** The names of objectives and the `NAME` of an MPS file have the limit of 4,096 bytes, so all together take at most 400 KiB.

**Cost.** None.

**Test.** `test_objective_names_abort_coordinator`.
