# A start that cannot be repaired delayed each later one

**Found by** the levels tester.

**How it showed.** A running job of 1,000 nonzeros got two partial starts: an infeasible one, and then the integer values of the optimum. On a worker with one thread, the second stayed
`pending` for 6 million nodes, or 130 s on a loaded machine. With three threads it took 24 s, and without the first start 0.3 s.
A job with a shorter limit ends without that plan, and reports the start as `ignored`. Version 0.3.0 also left it pending for over 70 s.

**Promise.** A worker repairs a partial start. No time is stated, so this is a bug of progress. Jobs with levels meet it more often, because each level tries all starts again.

**Cause.** `Findings::take_next_start` gave the search one start at a time, the oldest first. With under three threads, 24 of the 25 attempts for the first start run on the heuristics' share of the work.
The leader gives an overdue start only to another worker.

**Fix.** The search gets the next start as soon as the first attempt for the previous one has failed. From three threads on, the remaining attempts of several starts take turns.
Each outcome names its start, and so does an offer: the leader had credited a repaired solution to the oldest pending start.

**What remains.** From 20,000 rows on, the construction repairs one start at a time. That repair has a reserved thread and ends after one dive, so the wait is bounded.
Interrupting it would discard the dive of a start that may be the better one.

**Cost.** An optional field of an offer. While a leader of 0.3.0 runs, a job that ends with the solution of a later start can credit it to the earlier one.

**Test.** `test_unrepairable_start_delays_later_start`.
