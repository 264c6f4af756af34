# A stated tolerance that is used in full counted as a spent margin

**Found by** the last tester, in a review of [the fix for a tolerance of 1e-6](stated_tolerance_counts_as_spent_margin.md).

**How it showed.** That model of four levels, with an `AbsTol` of 1e-7 or 5e-7 and without a start, is `optimal` at 32,000, with an empty train. The optimum is 27,000.
The second level's value is 8.8e-5 above its optimum. With `AbsTol=1e-6`, the result is right.

**Promise.** Each level is optimal under the limits of the earlier ones, and a level with a stated tolerance exceeds its optimum by that tolerance (docs/user/objectives.md, A31).
The margin of 2,048 times the excess is documented only for an excess beyond the stated tolerances.

**Cause.** `measure_spent_margin` counts an excess if `tolerance < excess`. But `add_margin` puts the limit 4 relative epsilons above the tolerance, and the next level's plan lies on that limit:
its excess is 1.000000000000001e-7. The whole excess then counts, and not only its part beyond the tolerance. `compute_tie_margin` multiplies it by 2,048.
So any stated tolerance below 9.99e-7 can be affected.

**Version 0.3.0** gives 27,000, as does commit f818462d.

**Fix.** Only the part of the excess beyond the tolerance counts.

**Cost.** Of 2,042 models with small stated tolerances, 57 became right and 9 wrong, since the wider margin had hidden [a tolerance that is added twice](start_gets_stated_tolerance_again.md)
and [a lost tie](equal_tolerances_lose_tie.md).

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
