# A Pyomo variable removed the dual of a constraint

**Found by** the clients tester as a lead.

**How it showed.** With symbolic labels and a variable named `c_l_demand_`, the constraint `demand` had no dual. For one row of a range, the dual was wrong instead of missing.

**Cause.** Rows and variables shared one table of labels, in which the variable won.

**Fix.** They have a table each, and a colliding component gets another key in Pyomo's symbol map.

**Test.** The test of this name. **Cost.** None.
