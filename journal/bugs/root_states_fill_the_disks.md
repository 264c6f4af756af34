# The write rate of a long job doubled within an hour

**How it showed.** The first run of `check_faults.py churn` (`consist`, 400,000 variables, workers that live 30 to 180 s) kept its memory flat and its gap falling.
But each replica wrote 91, 108 and 129 MiB a minute in the last three quarters of the hour, and its disk rose from 746 to 1,156 MiB.

**Cause.** The relaxation's root state grows with its cuts, from 3 to over 15 MB. It was committed every 7 s, and after 1, 2 and 4 s by each new combiner, also with an
unchanged bound. A replica keeps a superseded blob for 10 minutes, so its disk follows the write rate.

**Why the soak run missed it.** Its jobs last seconds, so no state grows, and it did not sample the bytes written.

**Fix.** The interval grows with the rounds until the states have 0.4 MB/s (`STATE_BYTES_PER_SECOND`). A lost combiner then repeats up to 40 s instead of 7 s.
[Fault checks](../../docs/benchmarks/fault-checks.md#worker-churn) has the run after it.

**Two findings that were not bugs.** A coordinator's resident memory grows by about three times its log, which stays in memory until a snapshot at 64 MiB. A comparison of 45 s
with and without `--audit` therefore measures the log and the allocator: after 12 minutes it was 16.6 against 13.3 MB. And a test that flips a bit of the bound in one of three small workers
finds no copy if that worker lends its thread, so it needs `--isolated`.
