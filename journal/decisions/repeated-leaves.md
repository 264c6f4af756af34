# Repeating closed leaves on another worker

**Problem.** A closed leaf has no cheap certificate, so a machine that miscomputes could remove the optimum or change a count unnoticed.

**Decision.** Each worker earns 1% of its tree's time for repetitions. Another worker solves one of its closed regions as a separate model: the presolved
problem with the path's bounds and sums, a new presolve, and none of the job's cuts or fixings. So a repetition also checks those.

| Option | Why not |
|---|---|
| Keep the leaf open in the ledger, and assign it again | Lowers the job's bound, delays its end, and cannot tell which of a worker's leaves a solution came from |
| Restart the tree after a refutation | A restart keeps the bound of the old tree, which may be wrong |
| Let the end of a job wait for its repetitions | Adds up to 60 s to the time that counts, and still samples only |

## Which leaf

Three one-thread workers, one of them with a seeded defect. Single runs of 20 to 30 s on a loaded machine.

| Sample | Defect | Detected |
|---|---|---|
| Uniform over the closed nodes of a checkpoint | Prunes 2% early | 0 of 7 jobs with 1% of the time, and 0 of 7 with 50% |
| The shallowest since the last repetition | The same | 0 of 5 |
| The same | `CloseOpenLeaves`: closes every fourth open leaf of a checkpoint | Counts: 1 of 3. Minimizations: 2 of 4, after 4 s |
| The same, and a count that reaches its time limit still proves a minimum (chosen) | The same | Counts: 3 of 3, after 6 to 8 s |

**Wrong guess:** that an early prune is a detectable defect. Nearly every leaf that it closes has no better solution, so the claim is true. Only a false claim can be refuted.
The same defect gave gen-ip002 a wrong `optimal` in 0.3 s, before any repetition. In one of the two undetected minimizations the incumbent was optimal; the other had only two repetitions.
A uniform sample almost always picks a tiny leaf, and all 266 of them on 19 models without a defect were confirmed.

## False alarms

A false refutation would end a healthy job. With the chosen sample at 50% of the time, 18 public models had 287 repetitions: 285 confirmed, 2 undecided and none refuted.
