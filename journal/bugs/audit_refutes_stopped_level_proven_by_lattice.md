# The audit refuted a job of 0.3.0 that stopped at a proven level

**Found by** the fixer of [the same fault at an earlier level](audit_refutes_level_proven_by_lattice.md) as a lead, and reproduced with time limits of a few milliseconds.

**How it showed.** "The status is optimal, but the objective is 3.0 and the bound 0.0."

**Cause.** 0.3.0 raised the bound of such a level only at the switch, and the export completed only the levels that the job had left.

**Fix.** The export also completes the current level, with the bound that the switch would have set. The checker solves that claim like any other.

**Test.** The test of this name, on a directory that 0.3.0 wrote. **Cost.** None.
