# `--change-penalty` left a large rail model without a bound

**Found by** the core tester. The replanning step of the weekly example had no bound after 240 s at 400,000 variables. 6533434 does not have this bug.

**Cause.** [Sum columns](endless_search_on_integer_ray.md) are free, and the penalty gives unbounded columns a negative cost. So the objective limit
implied no bounds, and first-order duals could not be certified.

**Fix.** That of [the duration costs](duration_cost_leaves_large_model_without_bound.md), which have the same cause. A covering model with
three sum columns kept a bound of about 879,000, and now has 1,424,059 after 25 s.

**Test.** The test of this name. It runs every step of the weekly example at 150,000 variables.

**Cost.** In one pair of runs at 400,000 variables on 2 threads, the first round ended 2 s later than with 6533434. The bounds after 130 s were
11,524,787 and 11,526,149.
