# A flood of solutions held the loop of a worker

**Found by** the core tester.

**How it showed.** On an unbounded model of three integers, a worker sometimes lost its connection, ignored SIGTERM and grew without limit.

**Cause.** The conflict search improved the objective every few microseconds. The worker drained those events without a limit, and each shifted the
whole list of pending methods, so it fell ever further behind.

**Fix.** One pass handles only the events that were queued at its start, and the methods are in a queue with binary search.

**Not chosen.** A slot for the latest solution, which would change its order relative to the events of the frontier.

**Cost.** None.

**Tests.** `test_solution_flood_blocks_worker_loop`.
