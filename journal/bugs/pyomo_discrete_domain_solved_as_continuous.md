# A Pyomo variable with a discrete domain was solved as continuous

**Found by** the clients tester.

**How it showed.** `Var(within=RangeSet(0, 55, 5))` got the `optimal` value 17.5.

**Cause.** Pyomo's LP writer keeps only the bounds of a domain that is neither an interval nor a range of integers.

**Fix.** Such a variable is refused by name, as in Pyomo's interfaces to HiGHS, Gurobi and CPLEX. A fixed one, and the domain `Any`, stay allowed.

**Test.** `test_pyomo_discrete_domain_solved_as_continuous.py`.
