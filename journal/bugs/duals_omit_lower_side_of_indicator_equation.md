# `duals` omitted the lower side of an indicator equation

**Found by** the leads tester.

**How it showed.** `duty = 1 -> hours = 4` had no dual at the cost 5, although it had one at the cost -5. The reduced cost of `duty` included the big-M, and a semicontinuous threshold appeared as a row.

**Cause.** The equation becomes two linear rows, of which only the first was reported. The multipliers of other auxiliary rows and of derived bounds were reported as they fell.

**Fix.** [The program of duals](duals_omit_penalty_of_integer_row.md) has no big-M in the fixed model. An indicator is an ordinary row or is absent, and a semicontinuous domain or a set
becomes bounds. The relaxation keeps the big-M forms of indicators and sets, and adds up the duals of an indicator's rows.

**Rejected.** A relaxation without the logical constraints is simpler, but it is weaker than that of 0.3.0, and can be unbounded.

**Cost.** A set or a semicontinuous domain no longer appears among the duals.

**Test.** `test_duals_omit_lower_side_of_indicator_equation.py`, and `test_duals_match_finite_differences.py`.
