# Six event times without an upper bound left a large model without any bound

**Found by** the large-model tester. With 9 more rows, a rail model of 150,000 variables had no bound after 100 s.

**Cause.** A shift of all event times is a ray without a cost, so nothing implies a bound on them, and a finite dual bound needs reduced costs of
exactly 0. The repair of first-order duals only comes close to 0. One such column made the bound of the whole model infinite.

**Fix.** Once shrinking the duals has failed up to its limit, the certification sets the duals of all rows with such columns to 0. The window tree
does the same for its root. After 15 s, the model has a bound of 3,586,003, against 3,588,825 with upper bounds on the times.

**Limit.** That bound ignored those rows. [A later fix](duration_cost_leaves_large_model_without_bound.md) solves for their duals.

**Not chosen.** Anchoring the ray in presolve. That leaves the other times free, and does not help if they can also drift apart without a cost.

**Test.** The test of this name. **Cost.** Two more certifications where one has failed. Not measured.
