# Short-lived one-thread workers never gave a large model a bound

**Found by** a fault test with three workers that were each killed after 30 to 60 s.

**Cause.** The claims of two dives applied on the combiner of the relaxation too, so no worker lived to the end of the first LP.

**Fix.** The LP has its worker, and roles and dives follow the measured lifetimes ([worker-churn.md](../decisions/worker-churn.md)).

**Test.** The test of this name, with 100,000 variables and lifetimes of 4 to 7 s of processor time. Before, there was no bound after 240 s; now the gap is 10% after 50 s.

**Cost.** A worker that could have finished a dive waits until it is older than the lost ones.
