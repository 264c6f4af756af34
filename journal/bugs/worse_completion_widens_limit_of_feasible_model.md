# A worse completion gave a feasible model a violation of 1.85

**Found by** `fuzz_levels`, in 1 of 10,000 seeds (5071269). [The fix for a violation that rounds to 0](violation_rounded_to_zero_empties_next_level.md) caused it, so no release has it.

**How it showed.** A chain of equations with the factor 0.01 is feasible only from 1.9e14 on. With `--relax-rows '*'`, the violation was proven at 0, and the job was `optimal` at 140 with a plan that violates a row by 1.85.

**Cause.** The level switch completes a plan without violation once more, and took any worse result as the limit. Here that result is the best point of ordinary size, which has the violation 1.85.
A completion does not certify its optimality.

**Fix.** Beyond the optimality tolerance of the plan, the completion sets the limit only if a certificate shows that no exact point with those integer values attains the plan's objective.

**What failed.** The first fix discarded each such completion, which [left the next level of another model empty](rounding_error_improves_earlier_level.md).

**Test.** The case of this name.
