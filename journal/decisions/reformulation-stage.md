# The reformulation stage, and lifted hulls

**Problem.** Full-size `consist` had a gap of 2.9% after 5 minutes on 32 cores, and its bound took all that time to rise. A prototype showed that rows which follow from the
structure give most of that bound at once, but it needed 115 s of Python. Six other families had prototypes of their own, each with its own way to map solutions.

## The stage

| Question | Options | Choice |
|---|---|---|
| Its input | The presolved model, or the canonical one | The canonical one. Presolve merges the coupling rows of path networks and substitutes flows. The checker has the canonical model exactly, and the stage can start beside the first presolve |
| A step's result | A list of edits, or a whole problem with a map | A whole problem. The network steps rewrite nearly all rows. Steps that only append share the builder `Extension` |
| The audit record | The operations alone, or also the model after each step | Also the model. A checker that rebuilt it would miss an error in the code that applies the operations. Only audited jobs store it |
| The proof of an implied row | One checker for each method, or the rows from which it follows | Those rows. One sampled minimization then covers hulls and products, and any later step of that kind |
| Relaxed rows, pools, duals | Skip the steps, or nothing | Nothing. Slacks are columns of the canonical model, and all three act on restored solutions. Only counts and a user's decomposition skip steps |
| The blob | Further sections, or a new tag | A new tag. Version 0.4.0 would have ignored further sections, and mapped solutions wrongly |
| Infeasibility after a step | Report it, or drop the result | Drop it, because a conflict has to name the user's rows |

The first checker read a definition from the model after the step. That failed once a later substitution rewrote the defining row, so the proof now has the terms.

## Lifted hulls

All hulls are *dominants*: the points at or above a solution. That needs only the minimal points, makes the intersection for a connection a coordinate-wise maximum, and holds for continuous flows.
At 425,000 columns, 9,028 blocks and 48,671 alternatives have 3,856 distinct demands and 183 distinct point sets. The step takes 0.23 s on 4 shared cores, and the nonzeros grow by 87%.

32 quiet cores (AMD EPYC), 400,000 variables, shuffled, one run each, with the model replaced while the search runs. Gap in %:

| `consist`, seed 7301 | 13 s | 20 s | 31 s | 40 s | 60 s |
|---|--:|--:|--:|--:|--:|
| Without the step | 9.73 | 7.14 | 6.98 | 5.56 | |
| With it | 4.67 | 3.26 | 2.75 | 2.51 | 2.13 |
| With it, `--seed 1` | 25.87 | 4.19 | 3.21 | 2.97 | |

After 40 s the bounds were 9,596,326 without and 9,788,129 with it, and the objectives 10,161,543 and 10,040,395. On 2 shared threads, the gaps after 60 s fell from
3.11 and 2.00% to 2.50 and 1.75% at 50,000 variables, and from 5.46 to 3.96% at 100,000.

**Do the heuristics prefer the original model?** Not on `consist`. Message passing absorbs the lifted rows into its tables, and the objective at the end was better in four of five
pairs. The first good plan came later in all five: 13 and 17 s against 11 s at full size, and 40 s against 27 s at 100,000 on 2 threads. So the heuristics use the reformulated model.

A plan of `consist` 20,000 is accepted as a start. After a rise of the power of some trains, which broke 25 rows, it was repaired in all runs. The objectives after 15 s were
827,195, 828,386 and 808,906 with the step, and 802,886, 867,668 and 857,318 without, from 775,603.

## Enabling sums: built, and off

`rail`, `hiring` and `outsourcing` have no flows under a choice, but their locomotives need licensed duties: `x <= M * sum`. With that sum as a coordinate, the same code gives their facets.
`districts`, `refueling`, `composition`, `mileage` and `retiming` have neither kind. Same machine and size, seed 21, one run each:

| Model | Time | Objective and bound without | Gap | With | Gap |
|---|--:|---|--:|---|--:|
| `rail` | 30 s | 10,586,773; 10,119,808 | 4.41% | 10,587,218; 10,123,900 | 4.38% |
| `hiring` | 22 s | 31,028,163; 29,300,308 | 5.57% | 30,620,730; 29,334,494 | 4.20% |
| `outsourcing` | 22 s | 33,043,679; 32,159,126 | 2.68% | 36,432,740; 32,176,666 | 11.68% |

The bound gains about 0.1% or less, because the cut loop finds these rows in its first rounds. In nine pairs at 50,000 and 100,000 variables (2 threads, 60 s), the gap was smaller three times and larger six times.
My guess at the cause is that message passing gives each such row a factor of its own. My expectation that the main job would gain was wrong. The switch is `structure.enabling_sums`.

Five public models had a few blocks of this kind, with 0.1 to 7% more nonzeros. The three that I timed gained nothing, so the step needs a growth of 10%.

## Line plans

One thread on a shared machine, 60 s, gap in % or the time of the proof:

| Model | Columns for each count | No step | Counts | Counts by differences |
|---|--:|--:|--:|--:|
| blp-ar98 | 8.6 | 2.34 | 1.05 | 0.30 |
| sp98ic | 15 | 0.36 | 34 s | 0.37 |
| germanrr with binary options | 43 | 1.39 | 0.77 | 0.74 |
| nsrand-ipx | 2.8 | 0.31 | 1.24 | 2.45 |
| sp98ir with binary options | 1.7 | 10 s | 10 s | 13 s |

With two more seeds and 90 s, differences had the smaller gap or time in 6 of 12 pairs and the larger in 5, but their gains were the large ones: 0.49 and 0.33% against 1.24 and 1.02% on blp-ar98, and proofs in 45 and 81 s against 66 s and none on sp98ic.
The two losers have few columns for each count, so the step needs five. That threshold comes from these seven models, and no other has tested it.
Without the options, counts lowered the bound of germanrr after 40 s from 46,795,380 to 46,620,050.
With both steps, its gap after 60 s on 2 threads is 0.31% instead of 0.76%, and its bound is 0.17% below the optimum instead of 0.55%.

The first rule fired on 27 of 116 public models. One sign in each row, a saving of a third of the nonzeros and that threshold leave four line plans and n3div36.

## What remains

1. The hull's bound is 2% below that of its cut loop, and a round takes 10 s at full size. The fixed charges of light moves, and the joint hull of a train's columns with one connection, are the candidates for further static rows. Neither was measured.
2. Most lifted rows have no dual. A root that took them as a pool of cuts would have shorter iterations, and could use the enabling sums without any cost for the heuristics.
3. Blocks have at most 8 coordinates and 120 minimal points. Upper facets, where flows equal the block's columns, are not lifted. Nor are complemented switches.
4. `inspect` and `log` give sizes, but not the gain in the bound.
5. The gap of `consist` after 5 minutes on 32 cores has not been measured with the step. The prototype had 1.62%.
6. A model with a user's decomposition gets no step, although appended rows could inherit the block of their premises.
