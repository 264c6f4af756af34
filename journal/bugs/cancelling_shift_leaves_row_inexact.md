# Two shifts in epoch seconds that cancel left a row inexact

**Found by** a review of the changed tests. Commit 7560a7c7 had moved `shifts_that_cancel_leave_no_error` from epoch seconds to milliseconds.

**How it showed.** With the earlier pair restored, the side 0.000001 became -15.999999 with an error of 3.6e-15 instead of 0. No wrong answer is known, but presolve has to widen such a row, and to distrust the points that it admits.

**Cause.** That commit made the first shift exact, since binary64 has a number for 1700006890.000001. So the row kept no record of an inexact shift for the second one to cancel.
`subtract_from_side` tried exact arithmetic only if the result had a large error, and a cancellation has a small one.

**Fix.** It also tries that if the side is large.

**Test.** The unit test has the earlier pair again. Its first shift must now be exact, where it had to have an error. A third pair, in epoch seconds with the margin 1e-7, has that error.
