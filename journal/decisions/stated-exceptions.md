# Disagreements between the documents, and their exceptions

A review of the manual of 6533434 listed 27 disagreements and 41 exceptions to its promises. This is the outcome of each.

## Disagreements

| Subject | Outcome |
|---|---|
| Omitted start variables | Wording: the format decides, and the command line's page links to that table |
| Omitted variables under `--fix` | Wording: they stay free in every format |
| A conflict that only the tree proves | Wording: the status names no rows, and the file has all |
| The objective of `solution` with penalties | Wording: the file has `plan.true_cost` |
| No socket without `--cluster` | Wording: `SHUNTER_CLUSTER` is that option |
| Other format versions | Wording: earlier directories are converted, and later ones refused |
| 10 s after a quorum loss, against 300 s for long requests | Both hold: probes end a long request. The API's page now says so |
| Requests that are safe to repeat | Code: [every write has an id](../bugs/request_ids.md), which outlasts its job |
| `solve` against `check` | Code: [one rule](solution-acceptance.md). The remaining cases are known issues |
| Tolerances of `check` | Wording: the guarantees state the rounding of integers and of large terms |
| Uncertified bounds | Code: [none prunes](../bugs/wrong_optimum_uncertified_bound.md) |
| A reached gap is `Optimal` in PuLP 3 and Pyomo | Kept. It needs a gap from the user, existing programs test for it, and `sol_status` or the message tells them apart |
| Reproducible solves | Code for [restarts](../bugs/one_thread_solve_differs_after_tree_restart.md). Wording for the limit of 20,000 rows, from which tasks follow the clock |
| A pause with two of three replicas running | Kept: the [barrier](recovery-barrier.md) cannot tell a restart from an old disk. No answer is wrong |
| A submit without a quorum may commit | Wording: it is then `outcome_unknown`, and never refused. No protocol can avoid that |
| The unsynced first second of a temporary directory | Both hold: its name is printed only after the sync |
| Tree restarts against "only by refinement" | Wording. The checker re-solves the bound that the new tree claims |
| `original_mps` and the linear form | Wording: the audit's page names the added columns |
| Workers per machine | Both hold: any number works, and one is advised |
| Branching at 400,000 variables | A limit of speed, which the README states |
| "Any MPS or LP file" | Too broad: the README's limits and the page on formats name the refused features |
| Limits on nesting and rate | Code for nesting. Concurrency is limited instead of the rate |
| Notes in place of fixes | Strict inequalities: code. Cut numeric files and jobs of earlier versions: see below |
| SIGTERM of a worker; idle workers | Wording: it gives up after 5 s, which costs only time. A suspended worker has no job |
| Exit of a worker with wrong credentials | Both hold: the command line's page has the condition |
| Tightening a gap; `--absolute-gap` | Both hold: a local solve starts a new job, and the absolute gap is a `cancel` by the client |
| The wording of P2 and P4 | The stronger one is documented and checked |

## Exceptions

| Subject | Outcome |
|---|---|
| Uncertified bounds; the first solution under a strict inequality; a range's last digit; Pyomo wildcards; a moved host name; the end of a single replica's log; audit refinements in memory; the lifetime of a request id | Bugs that were fixed, each with its own entry here. The README lists what remains of them |
| A majority of old disks; points that need the tolerance of an eliminated row; a slow check of a start; `--memory-limit` | Bugs with their own tests. The README lists those that are open |
| A numeric file that is cut in its last number | Open: `test_numeric_file_cut_in_last_number`. No fix is possible, since the cut file is a valid one. Requiring a final newline would refuse 10 public instances |
| A job of an earlier version | Code: [its proof is repeated](../bugs/job_of_earlier_version_keeps_wrong_bound.md) |
| Disks that ignore `fsync`; nodes that lie | Outside the fault model |
| `recover --force`; a restore | The operator asks for the loss |
| The barrier's pause; late suspension of workers; quarantined leaves; commits behind a blob; a worker's 5 s after SIGTERM; branching at full size; one worker per machine; reproducibility; jobs without decomposition | They cost time, and the answer stays valid |
| The temporary directory of `solve` | Nothing in it is announced before the sync. Where it lies is the user's `TMPDIR` |
| Logical constraints without bounds; the wheel's platform | Refused with the cause |
| Conflicts that are not minimal; fewer generated variables; the leader's view of phase and workers; certificates in the dashboard's failover | What is reported is true |
| CPLEX's negated objective and OR-Tools' rounding | The file states that model, and has no trace of the other |
| Units checked for syntax only; credentials without expiry | No effect on a result |
| The CA without name constraints | [No documented step trusts it for another site](../bugs/authority_enters_no_trust_store.md) |
| An export after a tree restart; sampled checks | The checker counts what it has not confirmed, and `--strict` fails on it |
