# Parallel test stages

**Problem.** `.ci/run` took 27 minutes on 32 cores, and its stages ran one after the other.

| Stage, on a loaded machine | Sum of the tests' wall times | CPU time |
|---|---:|---:|
| `tests/regressions` | 108 min | 64 min |
| `tests/faults` | 12 min | 29 min |
| `tests/audit` and `bench` | 2 min | 3 min |

A regression test was allotted four cores, and used 0.6, because most wait for timeouts. The other Python projects ran one test at a time.

**Chosen.** One build, and then four stages at a time: 16 regression tests, and four tests of each other project. The slow files start first, since
single tests take minutes. Each crate links one integration binary. `coordinator` keeps two, because one replaces the global allocator.
Concurrent stages need separate port ranges: `up` chose its ports from the range in which a stopped node of a regression test expects to bind again.

**Rejected.** Moving the slow tests to a nightly job would take the fault tests out of the check of each change. `cargo nextest` would run the Rust binaries
concurrently, but is one more tool to install, and their sum of 6 minutes is below that of `tests/regressions`.

**Limit.** The slowest test sets the time: `test_change_penalty_leaves_rail_model_without_bound` took 6 to 7 minutes under load.
