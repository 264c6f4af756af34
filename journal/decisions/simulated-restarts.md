# The simulator accepted every restart of a tree

Found in a review of the checks. When restarts were added, the checker began to forget its open leaves whenever the ledger's tree epoch changed. Before, no leaf
could leave without a proof. So `resume_discards_tree` passed every seed.

`restart_checker.rs` now requires what the documents promise: a command for that epoch, an unused request of an emulated worker whose process saw half of the
tree's running time without a failover or a `resume`, and doubling intervals. The seeded defect `GrantEveryRestart` is the earlier logic of the leader, and shows that
the check can fail.

A second review found that `log` and `solve` also accepted any restart that a replica requested. They have no override and no second process, so that is a violation again.
