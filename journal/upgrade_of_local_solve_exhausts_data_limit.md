# The upgrade of a local solve runs out of memory despite its guard (open)

**Found by** following a lead of the tester of the operator's tools.

**How it showed.** A local `solve` continued a directory of 0.2.0 under `ulimit -d` of 400 MiB. The model had 6,000 random equations of 31 free variables, and its plan was off by up to 1e-13.
The guard stopped the upgrade's checks, which retired the job. The next check of that plan as a start ended the process after 85 s, with "memory allocation of 45285376 bytes failed" in `assign_transpose`.
The error names the limit. In a new directory, the guard leaves the same start to the worker.

**Wrong guess.** The simplex method polls the guard only between iterations, so a thread-local signal passed it into the factorizations of a completion. The same allocation failed, so that change was dropped.

**Likely cause.** [The free arenas of earlier steps](submits_beside_duals_abort_coordinator.md) count for the limit, while the guard measures resident memory.
With the allocator that was tried there, and with that signal, the same solve passed its checks and ran until it was stopped after 200 s (one run).

**Test.** None of its own. The two of that entry show that cause.
