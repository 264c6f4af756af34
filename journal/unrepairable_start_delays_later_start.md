# A start that cannot be repaired delays each later one (open)

**Found by** the levels tester.

**How it showed.** A running job of 1,000 nonzeros got two partial starts: an infeasible one, and then the integer values of the optimum. On a worker with one thread, the second stayed
`pending` for 6 million nodes, or 130 s on a loaded machine. With three threads it took 24 s, and without the first start 0.3 s.
A job with a shorter limit ends without that plan, and reports the start as `ignored`. Version 0.3.0 also left it pending for over 70 s.

**Promise.** A worker repairs a partial start. No time is stated, so this is a bug of progress. Jobs with levels meet it more often, because each level tries all starts again.

**Cause.** `Findings::take_next_start` gives the search one start at a time, the oldest first. With under three threads, 24 of the 25 attempts for the first start run on the heuristics' share of the work.
The leader gives an overdue start only to another worker.

**Test.** `test_unrepairable_start_delays_later_start`, which is expected to fail.
