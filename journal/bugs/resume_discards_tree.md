# `resume` or a worker restart discarded the whole tree

**Found by** the tasks tester. About 6 s after `resume`, or after the only worker was restarted, the leader logged
`restarting the tree`, and some hundreds of open nodes became 1.

**Cause.** `RestartPolicy` lived only in the combiner's process. A new one took its first root, which is weak by design, for the
root of the tree. It then adopted the published root, and saw a gain. It also took its own age for that of the tree, so the
estimate of the remaining time was far too high, and the rule for stalled trees could fire. The window tree and the restart after
fixings have the same blind spot. `has_tree` started as false in each run, so a resumed job could fall back to the window tree.

**Fix.**
- A policy that finds a published root takes that as its baseline, and the tree's age from the leader, which derives it from the
  ledger's running time. It decides nothing until the tree is twice as old.
- The leader checks the same for every request, whichever rule made it: the combiner must have held its role for half of the
  tree's life (`RestartGuard`). The first 2 s of a tree are exempt, since roles are assigned only after 1 s.
- `has_tree` starts as true if the ledger has a root state of the tree.

**Not chosen.** Storing the policy in the root state: that state is published only when the root improves, so it would miss the
restarts. The baseline alone passes the script, but a unit test showed that the stall rule then still discards a tree of 10 hours.

**Tests.** `test_resume_discards_tree.py`, `inherited_tree_is_judged_by_its_real_age`,
`new_combiner_restarts_a_tree_only_after_it_has_seen_half_of_its_history`.

**Cost.** After a `resume`, a failover or a new combiner, a restart that would pay waits until the tree's age has doubled. After a
`resume` or a failover, the job's whole running time counts as that age. Not measured.
