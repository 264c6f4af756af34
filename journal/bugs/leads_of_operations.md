# Leads in replication, the API and the upgrade

These suspicions came from reading the code, and had no test.

| Lead | Verdict |
|---|---|
| `Node::spawn_task` ignores a panic | [Fixed](replica_ignores_task_panic.md) |
| `ReleaseJobWithMetadata` races with the upgrade's restart | [Reproduced and fixed](upgrade_restart_overwrites_release.md) |
| Caches and the factors of a start are outside the memory budget | [Both reproduced and fixed](coordinator_memory_outside_budget.md) |
| `jobs` becomes `too_large` | [Reproduced and fixed](job_list_is_too_large.md) |
| A client reports a stalled reply as a lost quorum | [Reproduced, and the message fixed](broken_reply_reports_lost_quorum.md) |
| The upgrade retires a job if one of its blobs is unreadable for a moment | Refuted |

## The unreadable blob

The upgrade retires a job only if the leader's index lacks one of its blobs. A replica with such a gap does not pass the recovery barrier, and a read that fails later stops the replica before any verdict.

0.3.0 solved a job on one replica and on three. All blobs were then moved away, either before the start of this version, or between that start and the check of the job.
In all four runs `status` got `no_quorum`. After the blobs had returned and the replicas had restarted, the job was `optimal` under cluster version 5.

Only `recover --force` lets a replica lead without a blob, and it gives that blob up.
