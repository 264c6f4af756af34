# Commit marks

## Problem

If a majority of the disks returned to an earlier state, the cluster listed no trace of later jobs, and gave their ids to new ones.
`histories.md` and `barrier-witnesses.md` concluded that no fix is possible. That holds for the replicas, and was wrong for the system:
workers and clients have seen the lost commits.

## What a mark names

| Option | Verdict |
|---|---|
| The log index | The rolled-back cluster passes it within seconds. |
| The index and Raft's term | Terms are issued again too, and a snapshot forgets the terms of its entries. |
| A hash chain over all entries | The leader would need the hash at every index that a witness may hold. |
| **A random id of the leader's term, and the index** | Chosen. One leader's commands form one sequence, so the last index of each term decides. That is two integers a term in the ledger, for 1,024 terms. |

The ledger counts commands itself, from the first `BeginTerm` on. Replicas that converted their snapshots at different log indices then agree.
The leader puts `BeginTerm` before each proposal until it has applied one. An id in every command would cost bytes in each entry, and
one entry at the election could be dropped or overtaken. If it is lost and the next command is not, a rollback by that one command could pass
(fixed since: `lost_term_entry_hides_rollback.md`).
No such order can cause a false pause, since a mark is read from applied state.

## False pauses

They would be worse than the fault. Three things prevent them.

- The leader reads with a quorum before it concludes. Otherwise every mark of a newer leader would pause a deposed one's cluster.
- The signature. A damaged file or another cluster's mark is ignored. The key comes from `ca.key`, not from the API token, which clients have.
- Marks of other histories are ignored, except those of descendants. Without that exception, the first override would end all protection against
  older snapshots. Its price: a rehearsed restore needs its own credentials.

## The pause

It is a ledger entry with the id of the history. So it survives failovers and restarts, and any override ends it without a further command.
A flag in the leader's memory would be lost with the leader, perhaps after the only witness has gone.

## Where clients keep it

| Option | Verdict |
|---|---|
| Beside `cluster.toml` | Often read-only, and restored together with the disks. |
| **The user's state directory** | Chosen. The command line and Python share the file. It is not synced: a lost mark costs only a witness. |

A client cannot order the marks of two histories. It sends both the one in its memory and the one in the file, and replaces only a mark
that the leader has checked, or that has a lower index. `restore_rehearsal_erases_commit_mark.md`, `concurrent_client_lowers_commit_mark.md`
and `power_loss_erases_commit_mark.md` have replaced that design.

## Limits

The cluster answers from its old state until the first witness arrives. Workers keep their marks in memory only, and the dashboard keeps none.
