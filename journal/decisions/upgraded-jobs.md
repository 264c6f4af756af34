# Jobs of 0.3.0: keep, restart or retire

**Problem.** Several wrong answers of 0.3.0 are stored as proofs, bounds and level limits. A weekly job of three days must still continue its tree through a rolling upgrade.

**Decision.** After the rise of the cluster version, the leader judges each job from its stored model and record, and commits `UpgradeJob`. A read runs that check first.

| Question | Choice | Rejected |
|---|---|---|
| A stopped job that may be wrong? | Retired, like [those of 0.2.0](converted-jobs.md) | A restart: it would lose the audit export, and use workers that nobody has asked for |
| An active one? | It restarts under its id | A successor: `wait` and `--after` would see a cancelled job |
| Which jobs with levels? | All. Each limit came from the old rule, and the ledger's state has another meaning | A test of each limit |
| Its plan? | The incumbent of each level becomes a start, and [the same entry begins those levels](../bugs/upgrade_replaces_plan_within_tolerance.md) | Only the published plan: it has used the earlier levels' tolerances, which would be added again |
| A model whose stored penalties are wrong? | Retired, also if it is active, and it needs its files | A restart, which would prove the same wrong optimum |

**Cost.** A restarted job loses its tree and bound.

**Test.** `test_upgraded_jobs.py`, on directories that the releases wrote.
