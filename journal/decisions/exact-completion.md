# Tiny violations decided answers

**Found by** 100,000 seeds of `crates/solver/search/tests/tolerance_rule`.

| Test | How it showed | Cause |
|---|---|---|
| `rows_parallel_within_their_rounding_give_no_gain` | A violation of 8e-10 gained 27 | A violation up to 1e-9 was valued at the largest cost, but its dual was 3e10 |
| `tiny_strict_conflict_is_refused` | Strict rows that conflict by 1e-11 both held | The floating-point correction does not resolve that, so it counted as no violation |
| `solution_near_the_tolerance_is_not_below_the_bound` | The objective was 5e-5 below the bound | The pool finished during the solve for the least violation, which then returned the optimum of the widened LP |

**Fix** (`completion.rs`). With the integer columns fixed, each component of continuous columns is completed by itself. One of up to 16 columns
is solved in rational arithmetic at any violation. Other violations are skipped only below 1e-11 of their terms, and are valued at the largest cost times
the largest coefficient. An interrupted solve returns no point, also if the violation looks negligible (seed 12550).

The rational solve is skipped for a negligible violation if a number has 12 or more digits. PuLP writes a third as 0.333333333333, and three such
shares of a total have only the exact solution 0. With 9 to 11 digits that is now the answer at any total; before, only above a violation of 1e-9.

**Wrong guess.** The point of least violation looked like the right completion where none is exact. But rows that are parallel up to their rounding are
violated least at one end, which cost up to 18 of the objective in 5 of 10,000 models. Such a component keeps the LP's point.

**A regression.** With coefficients up to 8,000 and costs of 4e7, the LP kept returning points with violations of 1e-8, which were refused or corrected one leaf
at a time. One model of 150 columns did not end in 10 s. After the first such point, the nodes now use 0.3% of the primal tolerance, and it takes 0.09 s.
Commit ab15947 had ended it 13,278 below the exact optimum.

**A second regression** (`rational_completion_stalls_scenario_model`, the exact tester). A model with 200 components of 100 columns took 44 s instead of 0.7 s.
A negligible violation is now solved exactly only if a continuous coefficient has over 5 digits. The components of a solution also share one work limit,
after which they are treated as large ones.

**A third regression** (`blend_with_dependent_rows_has_wrong_optimum`, the exact tester). The composition rows of a blend are dependent up to their 12 to 17 digits.
At a volume of 1e6 their violation was not negligible, and the exact completion blended nothing. If a correction loses objective, it is now repeated with 1e-11 of
each such term as the tolerance of its row. Of 600 random blends, 2 miss the intended one, the same as with 6533434; ab15947 misses 19.

**Two regressions on blends with 9 digits**, found by the last tester:

- `rational_completion_slows_rounded_blend` took 9.4 s instead of 0.1 s, since components of up to 100 columns went to rational arithmetic first. That limit is now 16.
- `rounded_blend_stalls_below_its_optimum` did not end. Seeds 58288 and 93185 had shown that a basis far outside its bounds must not prune with its exact bound,
  but its covered bound is useless. Such a node now solves the LP with limits widened by the violation that a leaf accepts, and submits its point if that is integral.
  Without that submission, a start changed the optimum of a blend. A wrong guess was the lower primal tolerance.

**Cost.** On one thread, dsbmip took 1.2 s instead of 0.5 s (one run, loaded machine).

A report that d2q06c takes 7 s instead of 1.3 s did not repeat. On 1, 4 and 8 threads it took 1.2 to 1.5 s with 6533434, 2.0 to 2.1 s with ab15947, and
1.7 to 2.5 s with this change. A profile has 19% of the time in the correction of its solution, which is a second LP from a cold start.
