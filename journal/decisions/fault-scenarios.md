# Scenarios for restores, requests and progress

The random fault harness passed on 6533434, in which testers then found dozens of bugs. It never restored a backup, repeated no write but a submit, sent no
penalty, and was content if any job made progress. Three scenarios close those gaps. The existing one is unchanged.

| Scenario | Design | On 6533434 |
|---|---|---|
| `restores` | A restore loses data by design, so each begins an epoch with its own history for the existing checks. Earlier writes to the restored jobs are carried over as indeterminate. | A discarded update returned, and clusters did not recover from an old disk. |
| `requests` | The history omits an attempt that follows the first answer, so the existing linearizability checks take any effect of it for a violation. | Late updates undid later ones, a late submit created a second job, and starts were dropped. |
| `progress-ENGINE` | The workers are killed first, so that the open nodes must be exactly equal across a `resume` and a failover. | `general`: the new workers discarded 993 open nodes after 2.5 s. |

`progress-window` found `window_tree_pauses_after_worker_restart`. It takes about 150 s, of which 90 s pass before a window tree begins.

## Wrong guesses

- Four of the first ten seeds of `restores` failed through the harness's own fault: the next fault began before the replicas that missed a restore had recovered,
  so a majority of the disks was old or empty. In the two whose logs were read, the cluster paused and named both histories, as it should.
- Waiting for `/readyz` was not enough, and five of eight seeds failed. A replica that was paused or cut off reads its old leader's last heartbeats, and is ready for a moment.
  In one seed the next fault then made a majority of the disks old, and the cluster went on without the later jobs, as in `test_majority_rollback_loses_jobs`.
  The harness now also asks the leader's `status`, as the documented procedures do. `/readyz` itself was [fixed later](../bugs/readyz_succeeds_after_missed_restore.md).
- A random covering model for `general` never asked for a restart, so the check of the open nodes could not fail. A network design does.
- No generated one-row knapsack lasted a second. Groups of weights that halve do.
