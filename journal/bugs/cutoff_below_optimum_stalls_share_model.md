# A cutoff below the optimum left the strict rule undecided

**Found by** the numbers tester. 6533434 does not have the bug.

**How it showed.** Two sourcing models with `quantity = demand * share` are `optimal` within 10 nodes. With a cutoff 0.5 or 2 below the optimum, they had no result after 100 s.

**Cause.** The strict rule of a model that amplifies the tolerance applies once a solution meets it. The cutoff excluded each solution, so proofs kept covering the whole
tolerance, which is worth a unit of each quantity, and the search enumerated the quantities.

**Fix.** If the widened search leaves a job with a cutoff without an incumbent, the root searches for any solution that meets the rule (`confirm_rule_under_limit`).
The two models end within 7 nodes. Of 249 random ones, 7 reached a limit of 1.5 s before, and none after. No other status changed.

**Cost and limits.** That search takes up to an estimated 0.5 s. A model with over 5,000 nonzeros does not get it.

**Test.** `test_cutoff_below_optimum_stalls_share_model`.
