# One completion replaces eleven passes

**Problem.** The search used to decide which violations a model's digits allow. Eleven passes could rewrite a candidate, five callers combined them
differently, and five size thresholds changed results. With the canonical model, the search gets exact data and a test that allows only rounding error.
Two things remain to be done. A simplex method at 1e-7 must deliver points that are accurate to 1e-15, and nodes whose LP gains from that tolerance must still close.

**Design.** [The search page](../../docs/internals/search.md#solutions) has the steps. One routine, `accurate_lp.rs`, solves an LP by iterative refinement or in rational arithmetic.
It returns a point, its unrounded objective and a certified duality gap. Candidates, nodes and leaves all use it.
The source of `search` lost 4,203 lines and gained 1,408. The 22 files about tolerances, with 3,774 lines, became 9 with 1,254.

## Options

| Question | Option | Result |
|---|---|---|
| When to complete | Only if the acceptance test refuses | Not built. It accepts `flow >= 1e-5`, `flow <= 1e7 share`, `share <= open` at `open` = 0, with a violation of 1e-12 |
| | **Whenever a row is violated at all** | 0.1 to 0.3 ms for a component of 28 nonzeros |
| Method | Rational arithmetic first | Not built. The previous code did that up to 100 columns, and its test blend took 4 to 16 s |
| | **Refinement first** | That test takes 0.3 s. Of over 200 public models, three had a component that did not converge |
| Magnifications | 1, 2^17, 2^34 | Literal Markov chains that are infeasible by 1e-17 ended as `optimal` |
| | 1, 2^24, 2^48 | The same. The last round's ray was not certified, so the previous round's point stood |
| | **The same, and such a ray leads to the rational solve** | They are refused |
| Objective if terms of 1e11 cancel | That of the rounded values | Up to 1e-3 from the optimum, on either side of the bound. Six tests timed out, since worker and coordinator also disagreed on it |
| | Round toward a lower objective, and lower all bounds | The previous design: three mechanisms, and a cutoff at the optimum could still exclude it |
| | **That of the unrounded point, checked like a row** | Those tests pass, as does the known issue. `check` can print an objective that differs by 1e-15 of the continuous terms |
| Sub-MIPs of heuristics | Exact, like the job | Not built. A neighbourhood's sides carry accumulated rounding error, so exact tests would refuse its own start |
| | **Candidates within 1e-6, completed by the parent** | A proof counts only if the parent kept each of its solutions |

## Wrong guesses

- **That no nested search would remain.** Presolve rounds outward. With terms above 2^53, a dual reduction then kept only a point that the model refuses, and closing its
  leaf gave a false `infeasible` in the test of large integers. So the search without dual reductions stays, for a leaf that is feasible after presolve and empty before it.
- **That this search should also run if only the objectives differ.** Nearly dependent rows magnify the same rounding by 1e8, so it ran for ordinary leaves, and took 36% of a padded model's time.
  Such a leaf closes on the certificate of its original completion. That assumes that presolve dropped no better point within its magnified rounding error.
- **That the dense engine could keep branching on an integral node.** Single precision does not see a row of width 2e-6, so on seed 191 of the rounded models it enumerated for 1.7 s.
  It now leaves such a node to the general engine.
- **That a violation within the rounding error is harmless.** At epoch times that is 1.5e-6, and beside a coefficient of 1e9 even 1e-14 counts. It is now valued at the columns between their bounds.
  The largest cost would include unused penalties, and send each candidate to an LP.

## Measured

These are single runs on a shared machine.

| Test | Result |
|---|---|
| Seeds 0 to 999 of the rounded generator, against the rational oracle | All agree, and none stalls |
| `bench/run.py corpus --threads 1 --time-limit 8`, alternating with the previous release | Both solve 311 of 426. The shifted geometric mean of the time ratio is 1.00 |
| `rail`, `consist` and `integrated` with 400,000 variables, 60 s on 4 threads | 60 candidates, none refused. The slowest completion takes 0.23 s, with 108,625 continuous columns |
| The model that stalled at the penalty 1e15, 16 seeds | All `optimal` within 0.4 s |
| The largest share of completions in a public model | rentacar: 1.7 of 3.5 s |

The runs on the corpus and on 400,000 variables predate the last two changes above: the larger magnifications, and the valuation of rounding errors.

## The gain from rounding error is measured

In a component of over 5,000 nonzeros, an estimate from the largest cost and coefficient used to decide whether rounding error matters. Seed 300615 of the differential
test refuted it: the four quality rows of a blend sum to its volume row within 1e-8, so their duals reach 1e9, and violations of 1e-12 lowered the optimum by 1.2e-3.
Padding had only moved the blend past that size.

| Option | Result |
|---|---|
| Count only the active rows toward the size | Not built. It would pass that seed, but not a blend that is one period of a large plan |
| Optimize every component | Not built. Such an LP can take minutes |
| **Find the nearest point with unrounded values, and compare the objectives** | The seed passes. It reuses both methods of the nearest point |
