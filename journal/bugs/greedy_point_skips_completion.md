# The greedy point was committed without a completion

**Found by** the presolve tester.

**How it showed.** With a million nonzeros of redundant rows, a depot model was `optimal` at 0.001 instead of 500.001.

**Cause.** The coordinator passed the greedy point only through the acceptance test, whose 1e-11 a big-M of 1e9 turns into a flow through a closed depot.

**Fix.** The point goes through `complete_start`. The other paths to the ledger were read too. A worker's candidates, also those of tasks, sub-MIPs and repaired
starts, pass `complete_solution` or `optimize_completion` before `offer_incumbent`. The starts of a submit, an update and a resume, the plan that begins a
level, and a guide's solution pass `complete_start`. Proofs of sub-MIPs are in bound_passes_optimum_with_cancelling_terms.md.

**Rejected or wrong.** Committing only a point without any violation needs no solver in the coordinator, but decimal data leave violations of 1e-16 in most
greedy points.

**Cost.** The coordinator crate depends on the search crate. The completion has a timeout of 5 s, because the commit of the presolve waits for it.

**Test.** `test_greedy_point_skips_completion`, and the variant `large_padding` of the differential test.
