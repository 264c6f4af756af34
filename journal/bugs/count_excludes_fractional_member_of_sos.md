# A count excluded a fractional member of an SOS1

**Found by** the core tester.

**How it showed.** `--count --fix` with an SOS1 member fixed at 0.5 is `counted` with 0 points instead of 3, and `detail` says that the set is infeasible.
Without `--count` the job is `optimal`. With the member at 1 the count is 3.

**Promise.** `--count` is exact, also with SOS1.

**Cause.** `check_countable` admits fixed continuous columns. `add_segments` in `crates/solver/reformulate/src/logic.rs` makes each flag unique by the row
`member >= flag`, which holds only for an integer member.

**Version 0.3.0** has it too.

**Fix.** The row has the fixed magnitude as its coefficient if that is below 1. The upgrade retires a stored count with such a member, whose model is outdated.

**Tests.** The case of this name in `tests/numerics/cases/fixings.toml`, and `test_upgrade_keeps_count_of_fractional_member`.
