# The audit checker passes a false count

**Found by** the second history tester, who gave true exports the presolve result and the tree of another model.

**How it showed.** The checker exited with 0 under `--strict` in both cases, and counted the original model as confirmed. 0.3.0 has both too.

| Job | Reported | True | Cause |
|---|---|---|---|
| `counted`, with `--cutoff 5`, a presolved model without costs and a lattice with the step 100 | 53 | 21 | `check_original` recounts the points below `get_limit_cutoff`, the next point of the worker's lattice. A higher threshold strengthens a claim of emptiness, but changes a count. |
| `time_limit`, with a presolved model that has a wider row | 84 | 53 | For a count that is not final, `check_original` checks the bound `-inf`, which always holds. It never recounts, and still adds to `SUPPORT_KEY`, so undecided leaves do not give the exit code 3 either. |

**Promise.** docs/operations/security.md, Credentials: `--strict` checks a proof without trusting the workers. docs/user/guarantees.md, Checking one answer: step 6 checks the result on the original model, and so covers presolve.

**Fix.** The recount of the original model derives its lattice from that model's costs. The count of a job that is not `counted` claims at least that many points, and is recounted too.

**Cost.** A partial count of a model that is too large to recount is confirmed only by its tree.

**Test.** `test_audit_accepts_count_beyond_cutoff` and `test_audit_accepts_false_count_of_stopped_job`.
