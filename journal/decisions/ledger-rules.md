# One command selects the ledger's rules

The fixes after 0.3.0 change how many commands apply. New code replays old logs, and old and new replicas run together during an upgrade.

| Option | Result |
|---|---|
| A new field for each changed command | Each fix needs its own gate, and a job can get a mixture of rules |
| The rules follow `RaiseClusterVersion` | 0.3.0 decodes that command. Started again on an upgraded directory, it would replay the later entries by its own rules, without an error |
| **The rules follow the new command `AdoptRules`** | One log index for all rules, and 0.3.0 stops there |

A new cluster begins at version 4, and a periodic check raised it within 0.5 s. A local solve submits sooner. So a read first raises the
version of a single replica, or of a cluster without jobs. Larger clusters with jobs keep the periodic check, because a member that is cut off would delay each read.

Workers of 0.3.0 kept their connections after the rise, and would have searched new jobs with the old presolve. The first fix only closed those.
An operator who upgrades the coordinators first would then have lost all workers. So the rise also waits for the connected workers, over 4 s, in which they find a new leader.

**Test.** `crates/cluster/ledger/tests/released_logs.rs` has 55 logs with 2,320 commands, which 0.3.0 wrote while it ran the scripts of the bugs
of levels and jobs. With each command it has the hash of that release's reply and snapshot. A comparison of final states alone would miss a difference that a later command overwrites.

A snapshot is also decoded before each command, so every state of those logs is covered as a snapshot too. The logs have 2 switches to a guide, 36 to a later level,
4 returns, 19 releases of waiting jobs, 6 pooled solutions, 7 tokens, 9 audit archives and 3 refuted leaves.

## Workers of 0.3.0

A cluster of version 5 refuses them, also a new cluster. That stops four scripts of the testers, whose mock worker has only version 4.

| Option | Result |
|---|---|
| Admit them | The ledger trusts a worker's presolve and its closed leaves. The [wrong answers of 0.3.0](../../docs/user/advisories.md) would return, in jobs that no upgrade checks any more |
| Admit them, and give them no work | The mock needs its closed leaf to be committed, and a user would see a connected worker that never searches |
| Raise the version of a new cluster only after its first worker | The scripts start a current worker before the mock. Jobs that are submitted before any worker would get the old rules |
| **Refuse them, with a message that names the versions** | The documents of 0.3.0 say so. An upgrade in any order works, because the rise waits for the connected workers |
