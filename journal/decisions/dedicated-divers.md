# Dedicated divers, and the threads of dives on one machine

## Problem

On 1,000 cores, `refueling` had 7.92% after 60 s, and 32 cores had 6.81%. The logs of commit `05fb7e2` show why:

| 125 workers of 8 threads | `refueling`, 65 s | `consist`, 100 s |
|---|---|---|
| Dives by message passing that ended | 1, after 50 s; its repair failed | 3 in the first 40 s, 2 later |
| Careful dives that gave a solution | None of 2 | None of 3, in 48 to 59 s each |
| Threads of message passing; of the construction, from 20 s on | 0 to 9; 3 to 8 | |
| Threads of the regions, for 0.01 to 0.04% of the bound a round | 280 to 620 | |

Three places chose the divers. Message passing took every seventh worker, the construction the first four, and the policy kept the claims of the first 13.
So only workers 0 and 7 had threads for message passing, and worker 0 usually has the LP.

**Wrong guess** in [thousand-cores.md](thousand-cores.md): that 18 workers dived, and that this was too few.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who dives | The leader elects them, and the assignment names the role | A function of the process index: indices change with each new leader and with the number of workers, and each change loses dives |
| Their threads | A reservation from the first assignment on, for any gap | A claim: before the first schedule it ranks behind the construction, and the reservation of the regions precedes it |
| The repair | Takes the reservation of its diver | |
| The regions | Follow the ratio of the gains of the rounds and of `Improve`, with half of their share at 1 to 20 | Equal marginal gains: early gains of `Improve` are large, and a dive then replaces them, whereas the rounds add up |
| Clusters under 8 workers | Unchanged | One diver of four workers would leave one worker for the regions |

**A bug of the first version:** a reservation of the whole worker also kept out the task that decodes the latest relaxation, for which the careful dive waits. It now has a thread.

## One machine

Claims were served strictly in turn, on the argument that serial stages end sooner that way. That holds only for stages that end. On `districts` with 12 threads, a repair
that never ended kept 5 to 6 threads for 55 s, and the construction had 1 or 2. The three ways to a better schedule now share one rank. That costs at most a factor of 3 on the one that succeeds.

Before the first schedule, the construction had 19 of 32 threads and message passing 3. `solve --threads 32` of commit `7ac2d043`, 400,000 variables, seed 11, one run each:

| | First dive of message passing: construction first; shared | First schedule | Gap at 50 s |
|---|---:|---:|---:|
| `districts` | 50 s; 21 s | 45 s; 35 s | 25.6%; 10.7% |
| `integrated` | 49 s; 27 s | 35 s; 29 s | 20.0%; 0.20% |
| `roster` | 34 s; 15 s | 27 s; **29 s** | 23.1%; **65%** |
| `partition` | 31 s; 13 s | 14 s; **25 s** | 1.30%; 1.33% |
| `refueling` | 37 s; 18 s | 19 s; **34 s** | 7.25%; **16.9%** |
| `consist` | 23 s; 14 s | 11 s; 12 s | At 40 s: 6.48%; 6.57% |

The dive ends 9 to 29 s sooner, and the first schedule is 18% later in the geometric mean. The gaps decide nothing: the repair of that commit often failed, and had 1 to 3 threads without an incumbent.
The shared rank was kept, with the repair in it, from 16 threads on.

## On 1,000 cores

Commit `0942e1cb`, one run of about 63 s each, seed 11 (`consist`: 41). The algorithms of the dives and of the root also changed, so no gain belongs to the roles alone.

| | `refueling` | `held_out_c` | `consist` | `districts` |
|---|---:|---:|---:|---:|
| Gap at 30, 40 and 60 s | 11.1, 7.7, 6.21% | 9.3, 3.2, 2.38% | 3.09, 2.75, 2.38% | 5.2, 1.23, 0.86% |
| Threads of message passing; of the careful dives, from 20 to 50 s | 127 to 151; 73 to 79 | None; 36 to 78 | 133 to 153; 16 to 47 | 31 to 62; 44 to 76 |
| Threads of the regions then | 56 to 61 | 60 to 73 | 257 to 409 | 45 to 100 |

No message was dropped. `refueling` reached in 60 s what commit `05fb7e2` had on 32 cores after 600 s. Its **first schedule was later**, at 17 s against 12 s. The cause was not looked for.

The share of `racing` fell from 6 to 8% of the thread time to under 0.1% in these four jobs. That was an error of accounting: a worker that held the raced root counted its regions as racing.

**A second bug:** `consist` ended at 10,271,000, although a plan of 10,234,000 with 10 violated rows had waited for 20 s. The claim of a repair was renewed only by its next task, which a
diver never ran. It is now renewed after each task, and a diver keeps one thread for plans that lead by too little to claim any. That fix is not measured on a cluster.

The longest stages are now the first careful dive, which ends after 30 to 40 s, and the repair of a plan on one worker: 15 s or more on `refueling`.
