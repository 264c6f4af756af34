# `duals` missed a small violation in a row with epoch times

**Found by** the answers tester.

**How it showed.** A relaxed row on times in epoch milliseconds is violated by 0.01, and the job charges its penalty: the objective is -1. `duals` reported `is_optimal`,
the objective -4 and no dual. With epoch seconds, a violation of 1e-5 was missed too. A violation of 0.5 got the right dual.

**Promise.** [Duals](../../docs/user/cli.md#duals): the dual of a relaxed row equals its penalty if the row is violated. Version 0.3.0 has the bug too.

**Cause.** `run_simplex` of `crates/solver/search/src/duals.rs` accepted a basis whose violation was 6e-15 of the row's terms. It lowered its tolerance twice, but
solved again in the same large numbers, whose rounding error stayed.

**Fix.** `duals` uses the iterative refinement that completes a solution. Each round solves for the magnified changes to the previous point, with
residuals in decimal arithmetic. That LP has the same costs and rows, so the duals of the last optimal round are the result.

**Cost.** Three more factorizations, and the pivots of those rounds, within the simplex method's half of `--time-limit`. The relaxations of 50 public models took 12.0 s in all instead of 11.2 s.

**Test.** `test_duals_miss_small_violation_at_epoch_times`.
