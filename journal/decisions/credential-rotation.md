# Credentials rotate in three stages of files

**Problem.** After a leak, the only remedy was new credentials and a restart of every node. A node read one root from `ca.pem`, so old and new nodes
could not talk, and the restart was a full stop. A cluster that solves three days of seven rarely has time for that.

## Options

None of the losing options was built.

| Question | Option | Assessment |
|---|---|---|
| Who distributes the secrets | The leader, over the existing connections | One command, but the holder of a leaked `worker.pem` would get its successor |
| | **The operator, with the tool that installed them** | Three copies. A mounted Kubernetes secret and a shared directory need no copy |
| Stages | Two, with a cross-signed authority | The token would still need "accept" before "use" |
| | **Accept both, use the new, refuse the old** | Any mixture of the files of two adjacent stages works, so no copy has to be atomic |
| When to load | On SIGHUP | Nobody can signal 1,000 workers under Slurm, or a planner's `wait` |
| | At each handshake | A stalled network file system would block the runtime that also runs Raft |
| | **A thread polls the files' metadata each second** | |
| Open connections at the last stage | Keep them | A false worker would stay connected for the rest of the job |
| | Verify each peer again | Nearly all of them date from before the second stage, and would close anyway |
| | **Close all, once** | Workers reconnect, as after a change of the leader |

## Two dependencies that the first design missed

- Commit marks are signed with a key derived from `ca.key`. A rotation would have made every stored mark invalid, and an invalid mark is ignored, so a rollback to
  before the rotation would have gone unnoticed. The first stage therefore copies that key to `mark.key`.
- A leader hands over if its token differs from that of a majority, and it asked each boot only once. After a rotation, the first replica to restart would have seen
  a majority with the old token. The hashes now follow the files.

## Planned restarts

With one of three replicas down, a second restart pauses the cluster until all three are up. Refusing SIGTERM would break a full stop, and systemd kills the process
after its timeout anyway. Letting a cleanly stopped replica skip the recovery barrier would need proof that its disk was not replaced in between. So the refusal is
a command, `replica check-stop`, which `systemctl reload` runs first.
