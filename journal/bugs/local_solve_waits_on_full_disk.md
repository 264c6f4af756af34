# A local solve on a full disk waited 120 s for a quorum

**Found by** the operator tester.

**How it showed.** `solve` and `report` with `--data-dir` idled after the storage failure, and then advised to start coordinators.

**Cause.** The failure of the embedded replica was watched only during the search.

**Fix.** The start and the submit watch it too, and its cause replaces any error that follows from it.

**Tests.** `test_local_solve_waits_on_full_disk`, with a limit on the file size in place of the tester's tmpfs.
