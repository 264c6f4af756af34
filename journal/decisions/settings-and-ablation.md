# A switch and statistics for every method

## Problem

The worker used fixed settings, so each experiment needed a rebuild, and nothing said which of about 70 methods took the time or found the plan.

## Decision

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a setting is defined | One line beside its method; the linker collects the list (`inventory`) | One struct: each new field recompiles every crate, and conflicts with every other change |
| How a method gets the value | From a thread-local scope | A parameter through all calls of 20 crates. A global value: tests, and a stopped search beside the next one, share a process. The price is that a new thread has to enter the scope |
| How a job stores them | As text, and a process skips the names that it lacks | Typed fields: deleting a setting would make stored jobs unreadable |
| How the statistics reach the ledger | A message after each 5% of a search's age, and a command after each 1% of the job's | In each checkpoint: about 3 kB for each of 8,000 a second |
| The time of a sub-MIP | Its caller's | By method: RINS would look free, and presolve expensive |

## Ablation

One thread, 15 s, the tuning models, one seed, interleaved on a loaded machine. The gap is relative to the run with all methods, on the 20 models that no run solved.

| Switched off | Median gap | Better by 10% | Worse by 10% |
|---|--:|--:|--:|
| `heuristic.dive*` | 0.92 | 10 | 5 |
| `heuristic.rens`, `connected` and `mutation` | 1.01 | 5 | 7 |
| `heuristic.rins` | 0.99 | 4 | 4 |
| `heuristic.conflict_search` | 1.00 | 8 | 6 |
| `task.satisfy` | 0.90 | 10 | 5 |
| `task.relax` | 0.98 | 6 | 7 |
| `task.improve` | 1.01 | 6 | 4 |
| `task.construct` | 0.95 | 8 | 5 |

No row is significant. Without `task.satisfy`, the four models that finish took 1.7 times as long. The first two rows together, on two more seeds, gave 1.03 ± 0.09 times the time, and 0.95 ± 0.13
times the mean gap over the run. So the methods replace each other, and a suite of this size cannot rank them.

The tables of 250 runs on one and two threads say more. They count new incumbents, and moves for `improve.*`, on 25 models:

| Method | Thread time | Models with a result | Results |
|---|--:|--:|--:|
| `task.satisfy` | 12.0% | 16 | 609 |
| `construct.careful_dive` | 4.0% | 8 | 150 |
| `heuristic.rins` | 3.8% | 17 | 762 |
| `improve.sub_mip` | 3.6% | 21 | 1,884 |
| `heuristic.dive_round_up` | 3.1% | 13 | 213 |
| `heuristic.rens` | 3.0% | 13 | 298 |
| `heuristic.first_order_rounding` | 2.8% | 4 | 88 |
| `construct.elastic` | 2.0% | 2 | 41 |
| `task.pass_messages` | 1.7% | 2 | 5 |
| `heuristic.conflict_search` | 1.5% | 15 | 663 |
| `heuristic.connected`, `mutation` | 1.4% each | 20, 19 | 548, 681 |
| `construct.quick_dive` | 1.4% | 13 | 232 |
| `heuristic.dive_coefficient` | 1.4% | 5 | 14 |
| `improve.restart`, `dive` | 1.2%, 1.0% | 15, 10 | 44, 129 |
| `heuristic.dive_guided` | 0.9% | 15 | 68 |
| `heuristic.dive_vector_length` | 0.6% | 5 | 7 |
| `improve.choice`, `annealing`, `cycle` | 0.5%, 0.4%, 0.4% | 7, 7, 4 | 69, 42, 28 |
| `heuristic.dive_pseudocost` | 0.4% | 2 | 2 |
| `heuristic.fix_and_propagate`, `feasibility_jump` | 0.2%, 0.1% | 7, 8 | 63, 126 |

## What remains

- No heuristic was deleted. The first candidates are the dives by pseudocosts, vector length and coefficients, with 23 results in 2.4% of the time. Their results inside sub-MIPs are not counted, so
  confirm it on all 116 models with three seeds: `bench/run.py real --solvers shunter,shunter+heuristic.dive_pseudocost=off --seeds 1,2,3`.
- Presolve steps and separators were not ablated, and nothing was on 8 or 32 threads.
- A separator's gain is not attributed, only its cuts. The bound of the tree is not credited to `tree.nodes`.
- The helper threads of a multithreaded task count for its kind, not for the method that it runs.
