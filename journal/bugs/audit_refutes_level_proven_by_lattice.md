# A level that its lattice proved had no proof in its tree

**Found by** the ledger tester.

**How it showed.** In a third of the runs, a level with the trivial bound 0, the step 10 and the optimum 3 was exported with its root open at `-inf`, and the checker refuted it.

**Cause.** `apply_trivial_bound` raised only the record's bound. The lattice rounded that up to a proof, but no leaf stated it, so none could be pruned.

**Fix.** If the trivial bound proves the level, the leaves are raised to it. The tree then has the claim, also before the switch, and the switch closes and frees it. The leaves are not raised without a proof, so the search is unchanged. For a job of 0.3.0, the export adds those refinements, and the checker solves them like any other.

**Cost.** One refinement for each open leaf of such a level.

**Test.** `test_audit_refutes_level_proven_by_lattice`, and the case `lattice` of `test_audit_refutes_retired_job`.
