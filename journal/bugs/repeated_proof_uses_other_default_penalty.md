# The repeated proof used another default penalty

**Found by** the requests tester, as a regression of the fix of `repeated_proof_confirms_contradicted_optimum`.

**How it showed.** 6533434 had ended a solve with `--relax-rows demand --cutoff 2e7` as `optimal` at 5,000,005. The same command called that result wrong, and ended as `cutoff` without a plan.

**Cause.** The second search runs in an empty ledger, so it chose the current default penalty of 1e9. Its bound was compared with an objective at the stored penalty of 1e6.

**Fix.** The second search gets the stored job's patterns, with the stored default penalty stated.

**Test.** The test of this name. **Cost.** None measured.
