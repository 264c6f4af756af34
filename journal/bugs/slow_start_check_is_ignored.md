# A start whose check outlasted its request was ignored

**Found by** the developer of [the earlier fix](inexact_start_stays_pending.md), from the code.

**How it showed.** A covering model of 10,000 rows had the rows `3 share = 1` and `share = 0.33333333`. No point is exactly feasible, so the check of a
start takes a cold LP solve of about 6 s. `update --start FILE --time-limit 0` exited with 0, and left the job without a solution.

**Cause.** The check of a small `update` or `resume` ended after 2 s, so that the reply came before a follower's timeout of 7 s. The start was then left to a worker.

**Fix.** Every check gets 100 s. It outlives an abandoned attempt, and the client's next attempt joins it, so the timeouts of the connection stay as they are.
After 100 s the start is still left to a worker. A stopped job then shows it as `pending` instead of `ignored`, and takes it after `resume`.

| Not chosen | Reason |
|---|---|
| The long timeout of a submit for each change | A follower cannot see whether the body has a start, so every lost attempt would cost 330 s instead of 30 s |
| No limit, or a refusal after 100 s | The cold LP of a full-size model would delay or prevent a job that can search meanwhile |

**Tests.** `test_slow_start_check_is_ignored`, and `next_attempt_joins_the_check_of_an_abandoned_one`.

**Cost.** The other changes of such a request wait for the check. Up to two abandoned checks keep a core of the leader each, for up to 100 s.
