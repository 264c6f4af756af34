# Probing cuts ignored their timeout on one thread

**Found by** the tester of model shapes.

**How it showed.** A separation that the log put at 269 ms took 26 s, and the solve ended without a solution.

**Cause.** A box tree propagates the whole model at each node, and the work clock got a constant for the tree.

**Fix.** A tree counts the entries that its propagations visit, and stops growing at 10 million. Its open nodes remain valid boxes.

**Cost.** Trees on such models are smaller. One-thread solves that use these cuts take another path than in 0.3.0.

**Tests.** `test_probing_cuts_stall_one_thread_solve`.
