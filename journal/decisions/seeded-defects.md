# Seeded defects

## Problem

A clean run proves little unless the checks can fail. Eight deliberate defects sit behind the Cargo feature
`shunter-defects/enabled`, and `SHUNTER_DEFECT` selects one. `crates/checks/sim/check-seeded-defects` runs each against its
check, after confirming that the same check passes without a defect.

## Which check catches which

Simulation: seeds 0 to 299. Real processes: unless stated, one run of `tests/faults/check_faults.py run`, on a binary built with
`--features seeded-defects`.

| Defect | Simulation | Seeds that fail | Real processes |
|---|---|---:|---|
| `DropReleasedLeaf` | `solve`: a closed leaf's count or bound is false | 270 | Count 232,509 instead of 424,733; the audit finds a point in a closed region |
| `DropStolenNode` | Not simulated: the emulated search has no real threads. A pool test in `shunter-search` counts 4,096 instead of 524,288. | | Count 4,096 instead of 424,733; the bound excludes the optimum; the audit refutes a count |
| `ApplyRefinementTwice` | `solve`: the ledger's count exceeds the checker's | 37 | In 5 of 7 runs: the audit finds a replaced leaf that was not open; once also a count above the true one |
| `AcceptUncommittedCutoff` | `solve`: no committed solution justifies the cutoff | 161 | In 2 of 2 runs: status `cutoff` although a solution exists, and `gap_limit` at 5.6% when 0 was requested |
| `AcknowledgeWithoutBlob` | `log`: a new leader lacks a committed blob | 231 | `solution` and `audit` fail after a failover, and the job never resumes |
| `SkipRecoveryBarrier` | `log`: a stale answer, or two entries at one index | 22 | P2, P3 and P5; lost jobs; linearizability |
| `SkipFsync` | `log`: two entries at one index after a power loss | 100 | On real machines, after one power loss of all 5 replicas: 313 violations (P2, lost jobs, linearizability) |
| `AnswerFromDeposedLeader` | `log`: an answer older than an acknowledged write | 23 | P5: 51 answers without a quorum |

The real-process runs used `--seconds 10` for the two dropped-node defects, the defaults for the two ledger
defects, and otherwise `--seed 2` with `--faults`:
`kill_minority damage_minority kill_minority` (blob), `tempt_stale_majority` twice (barrier), and
`isolate_minority isolate_minority pause_minority` (deposed leader).

Three more defects drop rounding error or tolerance. The planted-point tests catch `IgnorePresolveRounding` and
`IgnoreCutTolerance` (`tolerances.md`), and the comparison with rational arithmetic catches `IgnoreCertificateRounding` at its first seed.

The audit checker refutes the export of `RepeatSharedCost`, and a replay of the block trees in the tests of `decompose` catches `DropBlockLeaf`.

## What did not work at first

- `AcceptUncommittedCutoff` was caught by 0 of 300 seeds. It disabled only the ledger's guard, and the worker has its
  own. It now disables both. Real processes also missed it before that change.
- The pool's main count test does fail under `DropStolenNode`, but because no transfer happens, not on its count. The
  script demands a wrong count as evidence, and so uses another test.
- With debug assertions, `SkipRecoveryBarrier` mostly makes a task panic before any checker sees a loss. The script
  uses a release build, so that the evidence is the broken promise.
