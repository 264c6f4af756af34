# Cuts from probing

**Problem.** Formulations with big-M links between flows and their switches kept the largest gaps after the split cuts:
9% on `consist` at full size. We did not know how much of that was the bound's.

**Decision.** Two families that use propagation instead of an LP: hulls of a few columns, and products of a row with a
branch. The hulls close nearly all of the gap of a small `consist` model. Cuts from sub-MIPs gain nothing, and were not built.

Figures are single runs on one thread of shared machines. Two runs of one setting differ by up to 300 on `consist` and
`refueling` models with 5,000 variables, and by 100 on `outsourcing`.

## Where the gap is

HiGHS for 8 s on models with 2,500 variables, with only one class of columns integer. The entries are its bound less the LP's.

| Formulation | LP | Locomotive flows or routes | Duties | Other classes |
|---|---:|---:|---:|---|
| `hiring` | 247,149 | 30,425 | 2,053 | Hiring 210, staff counts 155 |
| `outsourcing` | 180,757 | 13,455 | 1,786 | Outsourcing 1,197 |
| `refueling` | 169,585 | 1,577 | 48 | Service bays 3,002, drivers 0 |

For `consist` with 5,000 variables we wrote extended formulations, with one column for each minimal consist of a train on
each of its arcs, and ran the former cuts on them for 45 s:

| Formulation | Nonzeros with cuts | Bound |
|---|---:|---:|
| Original (`root-separation.md`) | | 239,440 |
| Each arc carries a mix of consists that serve both of its trains | 139,000 | 243,174 |
| The arcs into and out of a train carry the same mix | 185,000 | 243,847 |
| Both | 824,000 | 244,487 |

So the gap sits in sets of 6 to 30 columns. Splits miss it, probably because they multiply only rows that are in the LP, and
the facets that a single arc needs are slack for the train as a whole.

## Hulls of a few columns

An extended formulation multiplies the LP and needs the structure to be recognized. Instead, a small tree branches on the
columns of one short inequality and its neighbours, and propagates all rows. The boxes of its leaves contain every feasible
point, so a projection on their hull gives a cut, also with continuous columns. The existing local hulls could not do
this: their diagrams need all 40 columns of the 14 rows involved.

| `consist`, 5,000 variables, 20 s, loops in regions | Bound |
|---|---:|
| Without probing hulls | 241,574 |
| With them (two runs) | 243,585, 243,764 |
| - 200 instead of 60 nodes for each column | 243,492 |
| - a prior share of the time of 0.1 instead of 0.02 | 243,871 |

On `refueling`, `outsourcing` and `rail` they change nothing. **What went wrong:** at 50,000 variables they first gained
little, because regions lacked the rows of unused arcs (`region-loops.md`).

## Probing every fractional column

Both branches of each fractional column are propagated, and each affected row is multiplied by the branch. That gives,
for example, `sum of the duties of one train at a depot <= the depot's count`. Switching it off lost 43, 120, -9 and -2
on the four formulations, which is within the noise. It stays with a small share of the time, because it is exact for
any size of big-M coefficient, whereas the slack of the split LP grows with that coefficient.

**Wrong guess:** that this would recover the service bays of `refueling`. That a station needs a bay follows from the flows
of its whole neighbourhood, which propagation does not see: 4 of 32 counts stay below 1 at 50,000 variables. Rounding all
32 up would add at most 0.6% directly, where the gap is 12%. The rest seems to lie in its partition into routes.

## Cuts from sub-MIPs

A window of rows with its active cuts gets the Lagrangian costs `c`, and HiGHS proves `c x >= bound` within a time limit.
Gain of the LP bound after 12 s, starting from stalled rounds at 5,000 variables:

| Rows of a window | 100 | 400 | 1,200 | For scale: splits, one pass of 0.3 s |
|---|---:|---:|---:|---:|
| `hiring` | 0.9 | 1.1 | 3.4 | 28.6 |
| `outsourcing` | 0.7 | 1.0 | 1.1 | |

Nearly all large windows give a violated cut, but by about 1: with a free boundary, an integer point of almost the same
cost exists. On `consist` the experiment did not finish in 120 s.

## Counts at time slices

Strong branching on the 14 most expensive fractional columns, mostly the locomotives at the end of the week, gains at most 14
in the weaker child on `outsourcing` and `hiring`, with one exception of 105. Rounding the total of one fleet gains at most
one locomotive, which is 0.02% at full size. No separator for counts was built. Cut-set inequalities had already gained
nothing in regions (`root-separation.md`).
