# Leads of the search that were refuted

**Tiny models of the plugins log "quarantining unsolvable leaves".** Of 400 random models with up to 6 columns, 2 logged it, and both are unbounded.
A root with an improving ray has no tree to search. It gives up its leaf, so that a job without a solution ends as `infeasible_or_unbounded`.
With a solution, the warning races with the end of the job, and the status does not: one model logged it in 80 of 150 solves on 1 to 3 threads, and all 150 ended as `unbounded`.
The tester's own models were not available.
