# A successor proves the wrong optimum for which its job was retired (open)

**Found by** the levels tester.

**How it showed.** The upgrade retired each of these jobs. `resume`, or the repeated solve, then gave:

| Model | Successor | New job |
|---|---|---|
| A million nonzeros, and a flow from a closed depot | `optimal` at 0.001 | 500.001 |
| A penalty on a row of epoch milliseconds | `optimal` at 298879.88 | 298880 |
| `--relax-rows` of a row of size 1.6e10 | `failed`, with an internal error | `optimal` |

**Promise.** A31 and P1. The successor "starts from the retired job's solution, and repairs it if necessary". Version 0.3.0 gave the same wrong answers, which the upgrade is to withdraw.

**Cause.** If the model's hash is unchanged, `complete_successor` calls `check_stored_solution`, which skips the completion and keeps what the solution gains from rounding errors.
That suits a job with a refuted leaf, but here the solution is the reason for the retirement. It also offers the last level's objective for the first level.

**Test.** `test_successor_keeps_wrong_solution`, which is expected to fail.
