# Tie-breaking costs kept mas74 and mas76 from the dense engine

**Found by** the core tester. mas74 was unsolved after 130 s, and mas76 took over 20 s. 6533434 takes 5.6 and 0.5 s.

**Cause.** Their binaries cost 1e-5, so the choice of the engine took their one continuous column, of cost 1, for a huge penalty.

**Fix.** A single continuous column with a cost is no penalty if it has over two rows. The two models now take 6.8 and 0.4 s on one thread.

**Test.** `minimax_objective_with_tie_breaking_costs_is_no_penalty`. **Cost.** None measured.
