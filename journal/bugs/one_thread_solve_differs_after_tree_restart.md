# One-thread solves differed once the tree restarted

**Found by** the answers tester. One model and seed took 1,247 to 1,721 nodes. The tree restarted in 2 of 32 such models.

**Cause.** A restart is a request to the leader, which grants it by its clock. The thread searches on meanwhile, and keeps what it learns.

**Fix.** A job on one thread still presolves its root again after fixings, but keeps its tree. Waiting for the leader instead would need
a reply to a refused request, and the leader's rate limit and the race for the new root would still follow the clock.

**A second cause** showed when the test ran under load: a slice ended after 0.5 s by the clock, also inside sub-MIPs. Eight solves on one core took 598 to
1,963 nodes. Where the search has to be reproducible, a slice now ends after 0.5 s of estimated work, and all eight take 1,356 nodes.

**Test.** `test_one_thread_solve_differs_after_tree_restart.py`.

**Cost.** The model of the test now takes 1,356 nodes in each run. Other models may take more or fewer nodes on one thread.
