# The upgrade of a local solve runs out of memory despite its guard

**Found by** following a lead of the tester of the operator's tools.

**How it showed.** A local `solve` continued a directory of 0.2.0 under `ulimit -d` of 400 MiB. The model had 6,000 random equations of 31 free variables, and its plan was off by up to 1e-13.
The guard stopped the upgrade's checks, which retired the job. The next check of that plan as a start ended the process after 85 s, with "memory allocation of 45285376 bytes failed" in `assign_transpose`.
The error names the limit. In a new directory, the guard leaves the same start to the worker.

**Wrong guess.** The simplex method polls the guard only between iterations, so a thread-local signal passed it into the factorizations of a completion. The same allocation failed, so that change was dropped.

**Cause.** [The free arenas of earlier steps](submits_beside_duals_abort_coordinator.md) count for the limit, while the guard measures resident memory.
With the allocator that was tried there, and with that signal, the same solve passed its checks and ran until it was stopped after 200 s (one run).

**Fix.** Under a limit of up to 1 GiB, a local solve uses the allocator of the C library, as a coordinator does. A new directory of 0.2.0 with such a model failed in `assign_transpose` after 59 s with mimalloc, and finished with the C library (one run each).

**Rejected.** That allocator under any limit: batch systems set limits of many gigabytes, where the free arenas are a small part and the search would be slower.

**Cost.** Under such a limit, the search allocates more slowly. Not measured.

**Test.** That case takes two minutes, so `test_free_arenas_end_local_solve` shows the same cause on a model that presolve solves.
