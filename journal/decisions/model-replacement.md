# Replacing the searched model

## Problem

The ledger took the first presolve of a job and no other. A reformulation therefore had to run before the search, although it can take seconds and find nothing.
And a cutoff could shrink only the root of one process, by removing fixed columns: `depots 600` kept its 90,151 columns under `--cutoff 30`, while the same number as a bound of the objective's column leaves 19,820.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a search is | `Search` has the tree, the root state, the audit log and the cutoffs. One function begins another, for four causes. | Also moving the incumbent, the bound and the presolved blob out of `JobRecord`. A suspended level is stored as a whole job, with stale copies that its rules read, and snapshots must equal those of 0.3.0 and 0.4.0 byte for byte. |
| How workers learn of it | A new run. Every message already names its run, and the scheduler already starts afresh for one. | Swapping the model inside a run: each message on columns would need a second epoch. Not built. |
| What the old run can still commit | Solutions and refutations. Root states and certificates are ignored, and old leaf ids are not open. | Refusing all, as after a level switch: it would lose a plan in flight, and a refutation of the inherited bound. |
| The input of a reformulation | The canonical model, so it starts beside the presolve. Whichever commits first starts the search. | The presolved model: presolve hides the structure. |
| One thread, and counts | The presolve waits for the same task. | A second code path inside the presolve task, which was the first version. A replacement at a point of counted work: the inherited bound would depend on the timing of checkpoints. |
| Threads | The search of that worker parks half of its threads. | Extra threads: a job would exceed `--threads`. A kind of task: the pool does not exist before the presolve. |
| A model under a cutoff | It names the cutoff, which must be justified and then limits the bound. The record keeps the last unrestricted blob, for a level that is resumed with a smaller gap. | Presolving anew in that case: a search with a bound but no tree would be a new state for every reader. |
| A search that 0.4.0 began | It keeps its model. | Reformulating it at its resume, which was the first version: it discarded the tree and the root state that an upgrade promises to keep. |
| Two lattices | The new one, unless a cutoff from before is no proof under it. Then none. | Always the new one: at an objective of 1e12 the tolerance is many steps, so a closed tree would end as `gap_limit` with `--gap 0`. |
| When to presolve again | Run it beside the search when fixings or a min-max objective promise a gain, and replace the model only if half of the columns are gone. | Predicting the result: one bound on a min-max objective fixes nothing by itself, and 78% of the columns through the packing rows. |
| The incumbent | The bounds are widened to keep it. | The exact fixings: the neighbourhood searches could not start from it. Not measured. |

The further presolve replaces `restart_tree_if_due`, which restarted the tree of a single process once its root had lost half of the columns. Its last commit is b4b7903b.
The restart inside a process stays: it keeps the cuts, the basis and the tree, and serves one thread, sub-MIPs and audited jobs.

## Measurements

A build with debug assertions, 2 threads on 2 cores of a shared machine with a load average of 40 to 100. One run each, so a factor below 2 means nothing.
`depots N` is the min-max assignment of the textbook models, with N trains.

| Model | `presolve.again=off` | On | Columns |
|---|---|---|---|
| `depots 200` | Optimal in 6.7 s, 15,121 nodes | 1.7 s, 986 nodes | 10,051 to 1,305 |
| `depots 600 --cutoff 30`, 25 s | 29.1, gap 57% | 27.38, gap 50% | 90,151 to 19,820 |
| `depots 600`, 40 s | 27.27, gap 54% | **30.7, gap 59%** | 90,151 to 28,957, after 24 s |

A failed attempt on `depots 600` takes 0.05 s.

It never replaced the model in 17 other runs of up to 12 s (MIPLIB models with many columns, and `crew`), in four runs of `rail` with 4,000 and 7,000 variables, or in five of those models with their optimum as `--cutoff`.
The deleted restart did not occur in them either. So the rule is not yet measured where reduced costs drive it, which on record is bab6 without its reformulation, after 39 s on many cores.

Small jobs, as medians of 9 runs on 2 threads with `structure.*` off and on: 27 and 28 ms for `examples/small.lp`, 46 and 44 ms for p0201, and **103 and 225 ms** for `rail` with 1,000 variables, which the hulls of that commit (9f9ca677) reformulated without need. They now take `structure.enabling_sums=on`.
On one thread that model takes 116 and 176 ms. Six one-thread solves of a reformulated `rail` model to a gap of 1% gave the same plan, bound and node count.

rail03, shuffled, on three replicas and four one-thread workers that shared 2 cores: the leader was killed while the reformulation was uploaded, 4.5 s after the submit.
The next leader committed it, and the job was optimal after 7.9 s. The audit checker confirmed both steps and the tree, with `--skip-original`.

Under load, two clients ran 159 jobs on three replicas and two workers, through 106 kills of the leader and kills and pauses of workers. The workers submitted 31 reformulations and 85 further presolves.
Each status that the clients polled had a valid bound that never fell, and each job ended with the right answer. The author of the code wrote that script, and it is not in the repository.
The simulation had 2,628 proposed reformulations and 1,113 further presolves in 3,000 seeds of `solve` and `jobs`, with [one violation](../bugs/stale_poll_restarts_admitted_replica.md) elsewhere.

## What remains

1. Carry the cuts, the pseudocosts and the first-order iterate into the new model. A replacement now repeats the root, which is why it needs half of the columns.
2. Measure `presolve.again_fraction` on 8 and 32 threads, on models whose trees run for minutes.
3. A small model has no combiner in its first second, so no further presolve either. One thread never has one: it would need a bound that does not depend on checkpoints.
4. Export the fixings with their certificates, so that an audited job can be presolved again.
5. All tasks move to the new model. If a reformulation is found to hurt the plans, give `construct` and `improve` the columns and rows of the first model. For a step that only appends, those are a prefix.
6. The tree is discarded whatever its progress, up to an age of 10 minutes. A race of both models on a large cluster would decide by measurement.
7. A job that ends within tenths of a second can lose as much by its reformulation. Holding the commit back would only move that loss to slightly longer jobs.
8. The models of the fault harness have no structure, and the differential test's are too small for a further presolve. Give each a family that has.
9. A worker's solution that it has not yet offered is lost at the replacement.
