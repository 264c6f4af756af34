# Checking the promises from outside

## The problem

A correct optimum says little: most lost subtrees do not hold it, and a stale reply is usually equal to the current one.
The checks had to fail on any lost or repeated subtree and on any answer without a quorum, using only the documented
interface. They were written from the design and the user documentation, and share no code with the product.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Partitions | Network namespaces with nftables; TCP proxies | Proxies. They need no root, and can hold bytes and deliver them after the heal, which makes late duplicates. A proxy learns the sender from `sock_diag` and `/proc/PID/fd`, so nodes need no special configuration. Real packet loss is left to the run on real machines. |
| Full disk | A small tmpfs; `RLIMIT_FSIZE` | The limit, set on a running process. It needs no mount, and also tears the last write. A real `ENOSPC` gave the same result on real machines. |
| Linearizability | A general search; checks per field | Per field. Objective, bound and counts are monotone, so a running maximum decides them. The time limit serves as a register with unique values, for which the zone test of Gibbons and Korach is exact and needs no search. |
| Stale leaders | Wait for a stale value; forbid any answer | The injector records when a replica has no majority, and any answer inside that interval fails. This caught the seeded deposed leader 51 times in a run in which it returned no stale value at all. |
| Liveness | Fixed deadlines; wait for the event | A fault lasts until a write is acknowledged, with a timeout of 60 s. The same test then works on 2 loaded cores. Only the promised 10 s is a fixed limit. |
| Job length | Fixed sizes; adapt during the run | Each owner grows its model until a job takes 20 s of thread time. Sizes then follow the machine, the build and later speed work. |

## Large models

From 4,000 rows on, workers share a root and its cuts, and the leader merges their solution differences. The small
families never reach that code. The difficulty is a reference: an invalid cut shows only if the valid bound is close to a
known solution.

| Option | Distance from the bound to the reference after 8 s | Kept |
|---|---:|---|
| A rail model and its best known plan | 5.6% | As one case of four |
| The same, with a surcharge of 10%, 30% or 100% on every column that the plan leaves at 0 | 4.4%, 0.6%, 0 | Yes |
| `sparse` with more blocks | Not built: its dynamic program needs some 10^8 steps | No |
| `banded`: rows over windows of 11 to 13 items, most with consecutive ones | 0 to 0.004%, against the exact optimum | Yes |

The dynamic program of `banded` has under 100 states per item, and takes about 3 s. With 30 or 100 weighted rows the
solver finished in a second, before any fault, so there are at least 300.

Three temporary builds tested these workloads themselves:

| Change to the product | Result |
|---|---|
| A worker that unpacks a shared root tightens one cut in 20 by 1 | P3 in 1 of 4 runs: `gap_limit` at 331,701, with a verified plan of 321,481 |
| The leader merges conflicting differences, and does not verify | P1 in 2 of 4 runs: an "optimum" better than the true one, and a violated row |
| No simplex root, and the first-order tree starts at once, which otherwise takes longer than a job lasts | 540 first-order nodes in 6 runs, and no violation |

A run of 30 s has only one or two large jobs, which explains those rates. The final runs are therefore longer, with
shorter small jobs.

## Wrong guesses

- **Jobs were too short at first.** With 8 s of thread time and no warm-up, a job lasted 1.5 s, and the first 13 s of
  faults hit trivial jobs. Faults now start after a warm-up.
- **The first 200 runs never took a snapshot**, which needs 64 MiB of writes, and their models ran at the dense
  engine's node rates. A fault now submits a model of 70 MB while a minority is down, and the `sparse` family was added.
- **The first `sparse` models were solved at the root** in 0.1 s at any size. The added items priced the linking row so
  high that the hard blocks stayed slack. With a twelfth of that price, 90 items take over 4 s, at 20,000 nodes/s.
- **A feasible start was required in every reply.** A list may show the job before its start is added. The promise is
  only for the time when `submit` returns, and the check now says that.
- **The audit checker rounded to the lattice with the optimality tolerance.** It refuted 2 of 4,000 correct gap results,
  whose cutoff lies 5e-11 (relative) above a lattice point. Integer lattices are now rounded exactly, which also makes
  the re-solved claims stronger.
- **The audit checker expected a tree for `unbounded`.** The ledger discards it, since no bound is claimed. HiGHS now
  checks that status on the original model.
- **Repeating a 4 s solve was expected to yield a reference plan in the end.** A resumed solve starts its dive again, and
  seed 3108 needed 4.7 s under load, so 30 repetitions found none. The limit now doubles.
- **One replica "exited by itself" with SIGHUP.** It was stopped at the moment when the shell that had started the
  campaign exited, and the product sends no signals. Campaigns in the background now start with `setsid`.

## Findings in the product

No run found a wrong answer or lost data.

| Finding | Found by | Fix |
|---|---|---|
| The API port accepted TLS 1.2, against the documentation. No TLS configuration named a version. | `test_port_speaks_only_tls_1_3` | Every configuration names TLS 1.3. |
| 1 of 5,000 random models with at most 30 columns ended as `failed`, with the bound 3e-9 (relative) below the solution. | `tests/audit/tests/random_models.py`, seed 236 | A leaf without free integer columns is solved again from scratch. It is a regression test of the search. |
| A follower never replied to 5 forwarded requests whose connection to the leader had gone silent. It watches the leader over another connection, which was healthy. The drop was too short for an election, which would have ended the wait; 16 more random drops did not reproduce it. | Seed 1193 of the second 200 runs. The first 200, on commit c5de20a, had no violation. | A follower now times out all but long requests after 7 s. `test_follower_replies_although_its_connection_to_the_leader_is_silent` reproduces it. |
| The same late reply came back: a new wrapper around request bodies had no size hint, so a follower gave every request the timeout of a large upload. | That test. About 50 random runs on such builds missed it. | The size comes from the headers. |
| A `cancel` replied with the status `queued`: a concurrent `resume` committed between the cancel and the read of its reply. The job was in fact queued, but no atomic cancel can say so. | Seed 2104, under load. Several hundred earlier runs had missed it. | A change holds a lock until its reply is read. `test_cancel_never_replies_with_an_active_job` failed at the first attempt before that. |
| A healthy job ends as `failed` if its only worker is killed 15 to 23 times in a row before any commit. | A crash loop by hand | No leaf was lost, and `resume` finished the job. A crash now counts toward quarantine only if the worker had run much longer without the leaf. |

## Models that pool cuts, restart and decompose

| Model with an optimum from a dynamic program | On 4 threads |
|---|---|
| `banded` with 400 to 3,000 items | Solved in at most 1.5 s and 81 nodes; none of these paths |
| 20 to 40 knapsack regions of 13 items with a linking row | Pooled cuts and 1 to 3 restarts; the regions are too small to be detected as blocks |
| Chains of 7 regions, or regions named by a `.dec` file | Also decomposition |

`IgnorePresolveRounding` was missed by the first 2,000 planted models after changes to presolve and the generator. Only
6 of 30,000 expose it, so the test now adds those seeds.

Root states stay for 10 minutes after their replacement. On a rail model of 400,000 variables and 8 threads, a
replica's directory grew by 40 MB a minute, and stayed at 570 MB from minute 11 to 13.

## Other checks, run once

| Check | Result |
|---|---|
| Audit of 9,400 random small models against HiGHS: general, knapsack with weights up to 1e9, cover, partition, fixed charge | None refuted |
| Audit of 27 MIPLIB 3 models and a rail model after at most 3 s, 15 regions and 15 bounds each | None refuted. With 0.7 s each, HiGHS left about a sixth undecided. |
| A synthetic export of 2 million refinements (520 MB) | Replayed in 79 s and 4.8 GB, so the checker need not stream |
| `record` on separate machines, commit 8993f55: three power losses of all five replicas, partitions, a destroyed replica, a full disk | 27,044 requests with no wrong answer and no lost data |
| Submit of a 153 MB model while the leader is killed and emptied, paused, or all links are cut (9 cases) | Five created one job each. Two `no_quorum` and two `outcome_unknown` within 8.9 s, and no job after a `no_quorum`. |

## What these checks cannot see

- A defect that a second guard hides. `AcceptUncommittedCutoff` passed while it disabled only the ledger's check. With
  the worker's check disabled too, it gave wrong statuses in 2 of 2 runs.
- A repeated refinement, in some runs: it needs an acknowledgement that is lost at the right moment.
  `ApplyRefinementTwice` failed 5 of 7 runs, all through the audit and one also through its count.
- A lost subtree without a feasible point under `--count`, or without an improving point otherwise. The claim that
  closes it is then true.
- A missing `fsync`, on one machine. One real power loss exposed it with 313 violations.

## A submit that passed two stopped followers

`cut_off_leader_refuses_everything_and_wait_continues` failed once under heavy load: a submit succeeded right after SIGSTOP had
been sent to both followers. The likely cause is that `kill` returns before the stop, which begins only when one particular thread is
scheduled. The failed run has no record of the threads' states. The tests now wait until every thread is stopped, with the same assertions.
That wait leaves the first moments after the cut untested, so `leader_answers_nothing_from_the_instant_at_which_it_is_cut_off` covers them in virtual time.

## Two tests that had been loosened

A review of the history found both.

| Test | Loosening | With its original limits |
|---|---|---|
| `test_repeated_worker_kills_do_not_fail_the_job` | It accepted `failed`, and had another workload. | It passes with both workloads, since the fix in `poison-leaves.md`. |
| `job_without_workers_keeps_its_time_limit_but_not_its_deadline` | It lost `elapsed_seconds == 0`, and its limit rose from 0.1 to 1.5 s. | It failed. Each proposal added the age of the clock's last reading, up to 1 s, also while the clock was paused. Now only a running clock is extrapolated. |
