# One cluster fixture for the regression tests

**Problem.** `tests/regressions/support` had five classes named `Cluster` and six functions that ran a command. Equal names hid different
behavior: a stop sent SIGTERM or SIGKILL, replicas counted from 0 or 1, `run_command` checked the exit code or did not, and
a timeout of 50 to 150 s raised an exception or became a result.

**Options for a timeout.** If it were always a result, a test that only asserts a nonzero exit code would pass when the command
hangs. If it always raised, tests that poll through an outage or abandon a command on purpose would fail. So both remain,
as `run_` and `try_` functions, and the exit code is checked by `require_success` at the call.

**Options for the defaults.** One common timeout would have been shorter to write, but would have changed the limits of fault
tests. A test whose timeout differs from the default now states it.

**What differs from before.** Every bootstrap waits for healthy replicas, every leader lookup asks `/v1/leader`, and
reading the memory of an exited process raises instead of returning 0, which had satisfied any upper limit.

**Check.** A script rewrote 241 files. The 635 collected tests and the number of assertions in each file (587 in all) were equal
before and after.
