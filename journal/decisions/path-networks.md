# Path networks: projection, paths and decision diagrams

**Problem.** rail03 kept a gap of 0.63% on 512 cores, and bab6 needed 10 core-hours. Python prototypes proved both in under a core-minute after an exact reformulation,
but they read the order of the rows, or knew one family, and nothing confirmed their result.

## Results

Three shuffles of each model, which rename everything and negate half of the rows, each with its own seed. Wall time of the whole command, on 4 threads of a shared machine with a load of about 60.
`check` accepts each solution on the shuffled model.

| Model | Steps | Nonzeros | Stage | Proof |
|---|---|---|---:|---|
| rail01 | projection, paths | 392,086 to 90,095 | 0.3 s | 1.1, 1.3 and 1.5 s |
| rail03 | projection, paths | 1,728,451 to 180,932 | 1.0 to 1.6 s | 4.2, 4.8 and 5.2 s |
| bab5 | diagrams | 155,520 to 44,241 | 0.03 s | 3.5, 4.0 and 5.4 s |
| bab6 | diagrams | 1,283,181 to 171,729 | 0.3 s | 6.9, 7.7 and 11.9 s |

Of rail03's time, the search of the reformulated model is 0.5 s. The rest is reading, storing and the stage, whose detection is serial.
The Python checker confirms the steps of rail03 in 50 s, and those of bab6 in 39 s.

## Three steps instead of one

The prototype went from networks straight to cliques of paths. Here the projection first writes cliques of arcs, and the second step reads them as it reads any packing row.
That costs one more clique cover, 0.3 s on rail03. In return, `paths` also applies to a model that states its conflicts as rows, and the projection applies alone where trains have too many paths.

The rows for intermediate arcs have only the arcs that can come *first* after `a`, instead of all between `a` and `c`. They are still complete, by the proof in `projection.rs`. The prototype's assumption that the
source reaches each arc directly became two more cases of the same row. Dominance between paths gained nothing in the prototype, and would cost the bijection that `--count` needs.

## Detection

A coupling row `x - y = 0` is locally symmetric to a node. Each rule below repaired a measured failure.

| Version | Failure |
|---|---|
| Grow from each source, and give a contested arc the head with the longest path after it. First exclude the third row of a column whose other two lie in one component of unambiguous columns | A node with only an arc to the sink is in no component, so a track's last slots lead into the trains. A third of rail03's arcs were found |
| For those, exclude the row that resembles the component's other coupling rows | In bab5, a node and the coupling row on its arcs share many columns, and passed for a component. Such columns now count once |
| Drop a candidate that overlaps a chosen one, or grow it again later | One person of bab6 lost arcs to a packing row across its duties, which is a valid source of a tree. Truncating the candidate at once is simpler, and trees now rank last |
| All of these | Tracks with few slots have no large component. A first search among cost-free columns finds them |

In rail01, some shuffles still split or shorten one train, which does not matter for its time.

## Diagrams

| bab6, 4 threads | Result |
|---|---|
| Diagrams, class cuts as before | Gap 0.26% after 30 s |
| Classes with weights | 0.28%. The probes of the right classes were feasible, probably because presolve had substituted some counts |
| Presolve keeps the counts | The class cuts give -284,796.05, and the bound then stops at the known plateau, -284,336.3 |
| A count that is always even counts pairs | Optimal in 3 to 5 s |

A first guess was that the probes of the class cuts needed more than 200 iterations. They need 0 to 32.
The dynamic program knows no persons: a stage is a set of nodes that short rows tie together, and the direction of a network is the one in which the arcs of a node differ least.
Count columns without a diagram are the same code without local rows.

## Rounded costs

A path's cost is rounded down where no `f64` stands for the sum, which keeps each bound valid. It could admit a point just above a cutoff, so a job that counts takes `paths` only with exact costs.

That rule came from a wrong guess. Six seeds of the comparison with the oracle counted a point at `--cutoff` where the oracle counted none, and they still do with the rule. A seventh does so without any step, and in 0.4.0.
Its cutoff is the 17-digit number nearest to an objective of 18 digits. The solver admits a solution at its reported objective, as documented, and the oracle compares exactly.
So the trial `count_with_cutoff` needs a cutoff that is unambiguous for costs such as 3.33333333333333. Until then, about one seed in 100 of `train_paths` reports this mismatch.

## Where the steps do not apply

Before their last conditions, they also changed three other public models, without a gain: `paths` took neos-2746589-doon and rocII-5-11, whose arcs are mostly in other rows than conflicts,
and `projection` removed 8 columns of traininstance6. Failed compilations took 0.2 s on mzzv11 and sing44, whose arcs all differ. Detection now takes under 25 ms on all public models without the structure but two:
58 ms on neos-2746589-doon, and 73 ms on tbfp-network.

## What remains

- A node without incoming arcs ends a network early. So do a supply above 1 and a return arc from the sink.
- `--change-penalty` gives each arc of a track a cost, so the projection does not apply, and rail01 then has a gap of 10% after 15 s. bab6 is still proven in 7 s.
- `paths` needs an exact sum for each coefficient, so the limit row of an objective level with 15-digit costs stops it.
- The five flow detectors of the heuristics, the cuts and presolve read flows of many units after presolve. They do not use this one.
