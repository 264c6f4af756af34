# A cutoff two ulps below the optimum failed the job

**Found by** the core tester.

**How it showed.** With the optimum 3524693269.22 and `--cutoff 3524693269.219999`, a leaf was quarantined and the job ended as `failed`.

**Cause.** The leaf's optimum was refused as beyond the limit, while its certified bound, which iterative refinement leaves a few ulps lower, was within it.

**Fix.** If the limit lies between that bound and the objective, the leaf is solved in rational arithmetic, which leaves no gap. The search without dual
reductions takes the job's limit as its own, and accepts no solution beyond its threshold.

**Rejected or wrong.** That search first accepted a solution up to 5e-7 above its threshold and pruned with it. Its parent ignored that solution, so the proof
fell short of the parent's cutoff; seed 153 of the generated levels showed it.

**Cost.** One rational solve for such a leaf.

**Test.** The case of this name in `tests/numerics/cases/large_values.toml`.
