# The missing cuts of line planning

**Problem.** Our cuts closed 25% of the gap of germanrr, and SCIP's 71%. Most of its cuts are Gomory and strong Chvatal-Gomory cuts, so I assumed that ours were too few or too weak.
That was wrong. Figures are the percent of the gap closed, in single runs on a loaded machine.

| Tried first | Result |
|---|---|
| 10 times the work for Gomory cuts; other weights of length and parallelism | 31 to 34 after 8 s, against 34 |
| Nearly all violated cuts in each round | 33 after 20 s |
| Few earlier cuts in an aggregation | 37 after 8 s, and a stall at 45 |
| Fixing the two columns with an infeasible child | 36 after 6 s |
| Selection by mobility, and reduce-and-split on its random directions | Mean of 18 models 63.4, against 63.0; only timtab2 gained (71 against 58 to 66). Not kept |

**Cause.** Without any cut of its separators, SCIP's LP still closed 36 after three rounds. The gain came from rows that its statistics do not list under them: covers of single rows after
replacing `cars` by `6 * trains`. We measured each integer from its closest simple bound, and an unused line is at both. The cut then has its cars, and the LP evades it with the next line.

**Decision.** Each base inequality is also rounded after every variable bound that removes a term. Both cuts are kept.

| germanrr | 1.5 s | 6 s | 12 s |
|---|---:|---:|---:|
| On paths of rows | 19 | 56 | 66 |
| Also on tableau rows and zero-half aggregations | 46 | 76 | 80 |

The 11 other models that ran with and without it showed no change beyond the noise.

## Smaller changes

| Change | Result |
|---|---|
| Multipliers of integral rows lose their integer parts | bab5 93.1 to 99.6; mean of 12 models 65.0 to 65.8, which is within the noise |
| Short cuts stay in the pool | No measured gain |
| Budgets grow with the age of the search | Not measured by itself. One long loop on bab6 stalls at 91 |
| A provisional tree that the cuts have overtaken starts again | Before, blp-ar98 spent 16 s on such nodes without raising its bound |
| The gap for judging cuts is a geometric mean | An incumbent 10% above the optimum had rejected cuts that close 91% of an assignment model: 1.1 million nodes instead of 444 |

The `solve` example never committed its solutions, so it ran no root generation once it had one. Earlier figures from it understate the real program.
