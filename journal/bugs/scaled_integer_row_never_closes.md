# A row of integer variables that a point missed by 1e-15 kept the root open

**Found by** the tester of the level limits.

**How it showed.** A level with costs such as 8.166666666666666 never ended, and neither did `0.3333333333333333 loco >= 1`, `loco <= 3` with `--feasibility-tolerance 0`.

**Cause.** Presolve drops a row within its rounding error, and fixed every column at a point that the acceptance test refuses. The search for such a leaf presolved the model again, dropped the same row, and enumerated an unbounded variable.

**Fix.** That search has no presolve, no restart and no local root. The limit of a level of integer variables with fractional costs also adds 9.99e-7, so that plans tie as they do in the data.

**What failed.** A presolve that is stopped at once still rounds the row. Without the first presolve, the restart of the root dropped it.

**Cost.** That rare search is slower on a large model.

**Test.** The case of this name in `tests/numerics/cases/levels.toml`.
