# On four or more equal workers, last week's plan was not repaired

**Found by** the stress tester.

**How it showed.** The start of a weekly model stayed `pending` for the whole job, and ended as `ignored`, in 7 of 7 jobs. One worker repaired it within seconds.

**Cause.** The leader gave a start to the first ready worker, once. That worker also gets the relaxation, which reserves all of its threads.
Reading the path showed four more faults: a start waited behind an interrupted or running dive; a new start could continue the dive of the start before it; a repair by
the [repair of plans](../decisions/plan-repair.md) was never reported (K9); and an attempt that the end of the job had interrupted counted as a failed one.

**Fix.** One rule on each side.
- The worker reserves a thread for a start until its outcome, ahead of all other reservations. A start precedes the interrupted dives, and stops the running ones after 0.5 s.
- The leader prefers a worker without the relaxation. A start without an outcome also goes to a further worker after 10 s, then after 20 s more, and so on, and at once if a worker that has it leaves.

Every repair of a start reports through one object, and a later success corrects `ignored`.

**Other options.** Choosing another worker is not enough: the first ready worker is often the only one when the start is assigned, and it gets its role afterwards.
Waiting for a second worker would let small jobs end before their start is tried.

**Full size.** `generate rail --variables 400000`, week 1 from a plan of week 0. All workers had one thread, and shared 4 cores of a loaded machine, in a debug build.
Each run ended as `repaired`. The table has the seconds from the submit, one run each. "Killed" is SIGKILL of the worker that had begun the repair.

| Workers | Isolated | Isolated, killed | Lending | Lending, killed |
|---:|---:|---:|---:|---:|
| 1 | 15 | | | 20 |
| 4 | 16 | 23 | | 16 |
| 9 | | 32 | 15 | |
| 32 | | 484 | | 35 |

With a release build of `7f6a5a2b`, on 8 otherwise idle cores, all 16 combinations ended as `repaired`. A killed worker was replaced by a new one. The last cell has four runs.

| Workers | Isolated | Isolated, killed | Lending | Lending, killed |
|---:|---:|---:|---:|---:|
| 1 | 12 | 17 | 17 | 21 |
| 4 | 13 | 16 | 13 | 15 |
| 9 | 18 | 17 | 16 | 15 |
| 32 | 40 | 38 | 25 | 17 to 34 |

**Test.** `test_cluster_never_repairs_start_of_large_model.py`, and the unit tests `overdue_or_abandoned_start_goes_to_another_worker`, `start_precedes_an_interrupted_dive` and `repair_of_a_start_calls_its_callback`.

**Cost.** While a start is pending, the other tasks of its worker lose one thread, or 70% of the only one. A slow repair runs on several workers: on 4 after 70 s.
