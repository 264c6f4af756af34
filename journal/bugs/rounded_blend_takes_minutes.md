# A rounded blend took minutes, and its optimum varied

**Found by** a developer's random blends. The rows of each product are dependent up to their rounding.

| Test | How it showed |
|---|---|
| `test_rounded_blend_takes_minutes` | A blend with 63 variables was `optimal` at 145,362 after 94 s on 2 threads, and at 144,972 with a gap of 1% after 200 s on one. 6533434 gave 164,013 and 151,952 |
| `test_fixed_integers_change_optimum_of_rounded_blend` | With the integer values of 144,972 fixed, it was `optimal` at 155,801 |
| `test_own_start_of_nearly_parallel_rows_loses_objective` | A job's own solution was repaired as a start, and lost 1.4% |

**Cause.** Integer values without an exactly feasible point had two objectives. A leaf and a start got their least violation. A submitted point was kept as it was
found if the least violation lost over 1e-5 against it. Bounds include the tolerance, so every leaf between the two objectives needed a rational solve.

**Fix.**

- `dependent_rows.rs` compares the least violation with a *penalized* completion, instead of with the submitted point. Its LP starts from a fixed point.
  Submissions, leaves and starts all use it. The penalty grows with the largest cost and coefficient, so that neither makes a violation pay.
- If the least violation is 0 and no number has over 11 digits, that exact point counts at any loss.
- A node of such a model that its LP leaves undecided is bounded by the widened LP, before it is bisected.
- The dual simplex cycled for up to 10,000 iterations on nearly infeasible nodes. It now gets 4 for each row and column, and the widened LP follows.

The blend is `optimal` at 144,972.26 on 1, 2 and 4 threads, in 11 s, 4.8 s and 2.6 s (a build with assertions, on a loaded machine).
Without the iteration limit it took 9.5 s on 2 threads.

| Of 600 random blends, on one thread | Before | After |
|---|---|---|
| Another result with the job's integer values fixed | 15 | 2 |
| Another result with its solution as the start | 3 | 2 |
| Not solved in 4 s | 7 | 6 |

**Failed attempts.**

| Attempt | Result |
|---|---|
| Dual proofs and rays that do not cover the tolerance | 145,506 in 16 s: it prunes more of these solutions |
| The rational least violation first, then the penalized completion | A leaf with 108 continuous columns did not end in 4 s |
| Floating point for every inexact leaf | Its point could break the strict rule, and two tests of `amplified_tolerance.rs` ended as `failed`. It now serves only where the penalized completion wins |

**Cost.** Seven of the 600 optima rose by up to 3e-7 of their value, since the penalty omits the ordinary gain from the tolerance, and one by 2%, since it had kept a gain over a point without violations.
Of 900 models of 15 families, only two blends changed, by under 1e-7. No status or optimum changed among 27 small public models with such coefficients.

Two of the 600 results differed by over 1e-6, because a ray covered a violation of only 5e-7. [Wider rays](cutoff_improves_optimum_of_rounded_batches.md) fixed `test_blend_optimum_omits_large_violation`.

**Still open.** After 200 rational leaf solves, a solution keeps the ordinary gain, which was 5e-7 of the objective in one blend.
One of eight further runs of the large blend on 2 threads ended at 144,982.55, which is 7e-5 higher. Pruning omits the gain from the tolerance
if that moves no integer variable by 0.01 (from the code, not traced; `test_rounded_blend_optimum_varies_between_runs`).
That run took 16 s under load, so `test_rounded_blend_takes_minutes`, which allows 10 s, is still expected to fail at times.
