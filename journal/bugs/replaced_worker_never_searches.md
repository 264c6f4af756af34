# After a worker restart, the tree of a large job was never searched again

**Found by** the tasks tester. A job of 60,000 rows committed no node for 300 s after its only worker was restarted.

**Cause.** A circular wait. With `has_tree`, the first-order rounds end early, here after 9. The simplex root was deferred until
they reached 12, and the window tree does not run beside a simplex tree.

**Fix.** With `has_tree`, nothing defers the root: not the cuts, not the estimate of slow nodes, and not a failed crossover, after
which the LP without cuts is solved. Without it, the wait for cuts ends once 12 rounds have given cuts that the incumbent does not
justify, and after 30 minutes at the latest.

**Tests.** `test_replaced_worker_never_searches.py`, `the_wait_for_cuts_ends_with_an_incumbent_too`.

**Cost.** None measured. In the script, the new worker commits nodes after 7 s.
