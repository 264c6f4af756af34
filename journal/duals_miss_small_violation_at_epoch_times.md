# `duals` misses a small violation in a row with epoch times (open)

**Found by** the answers tester.

**How it showed.** A relaxed row on times in epoch milliseconds is violated by 0.01, and the job charges its penalty: the objective is -1. `duals` reports `is_optimal`,
the objective -4 and no dual. With epoch seconds, a violation of 1e-5 is missed too. A violation of 0.5 gets the right dual.

**Promise.** [Duals](../docs/cli.md#duals): the dual of a relaxed row equals its penalty if the row is violated. Version 0.3.0 has the bug too.

**Cause.** Probably `run_simplex` of `crates/search/src/duals.rs`: it accepts a floating-point basis whose violation is about 6e-15 of the row's terms, even after its two refinements.
The job's own solution goes through the exact completion, and nothing compares the two objectives. Likewise, `duals` calls the fixed model of an `optimal` job infeasible for
the seeds 600056 and 610256 of `tests/numerics`; the first has values of about 1e18.

**Test.** `test_duals_miss_small_violation_at_epoch_times`.
