# A successor proves the wrong optimum for which its job was retired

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

**Fix.** `complete_successor` keeps the solution as it is only for a job without levels that the checks of the upgrade (`may_have_wrong_result`, `may_have_rounded_penalty`) do not flag. Any other solution is completed like a start.
The cost is one more such check for each successor, whose objective can now be worse than the retired job's.

**Test.** `test_successor_keeps_wrong_solution`.
