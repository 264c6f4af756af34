# The error of a merged cost failed a job at an objective of 6e15

**Found by** the fuzzer of large numbers, at seed 21304345. A regression of [the fix for merged costs](merged_costs_exclude_own_optimum.md).

**How it showed.** The job ended as `failed`, with the optimum and a bound 6 below it.

**Cause.** The offset is rounded down if it has any error, by whole ulps, which are 1 here. The lattice was kept because the error itself is tiny, and allows no tolerance.

**Fix.** Presolve drops a lattice if that rounding exceeds a tenth of its step.

**Test.** `offset_shift_spans_lattice_step`. **Cost.** Such a job ends within the optimality tolerance, unless its own costs are integers on integer variables.
