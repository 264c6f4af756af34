# Reservations, ordered claims and turns

[One rule on measured gain](threads-follow-gain.md) has replaced the orders and weights of this entry. The reservations and the turns remain.

**Problem.** Seven crates claimed a minimum share, each in every process, and the claims were scaled down together.

- On 1,000 cores the root LP had 3 or 4 of its worker's 8 threads, and 4 to 106 threads separated.
- On 2 threads, `rail` with relaxed rows had no bound after 300 s of processor time. The relaxation made its claim in its first round, which two dives kept from starting.
- A kind that was due less than a whole thread never preempted. The source of the conflict-driven search was created so late that 30n20b8 took 103 s instead of 2.

**Decision.** Three tiers: reservations for what the cluster waits for, claims in an order, and the weights by gain. Fractions of a thread become turns.
The weights were changed in three places only, and still have about 25 tuned constants.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who arbitrates claims | The leader sends standing ranks and permissions, and the worker applies them | A request and a grant: over 0.6 s for each round trip, and an early round of regions lasts 1 s |
| Claims that exceed the threads | In turn, each with 70% of the rest | In proportion: three serial stages then all end late. Strict priority: a dive that fails would stop the bound |
| The side of the gap | By its size: the dives first above 20%, the bound first below | By gains: a dive has none before its end, and its repair is credited to another kind |
| A fraction of a thread | Turns by credit, with a period that follows the age | A slice of 4% of the age: a kind with a smaller share never collects it |
| A simplex root beside dives | Its thread lends its core, and is released first | Running any task inside it: the root continues only on that thread, and the preemption frees another |
| Merging | Nothing, since it has threads of its own | A reserved thread, which was built first |

## Results

One run each with default options, both at the same time on a loaded machine. They compare d8821f2e with a build that also has the other changes of the solver since then, so they
do not isolate the policy.

| Model | Threads | Before | After | Thread time after |
|---|--:|---|---|---|
| 30n20b8 | 2 | 53.8% at 30 s | Optimal in 2.0 s | |
| `consist` 50,000, 30 s | 2 | 6.52% | 3.82% | Relax 31%, PassMessages 25%, Satisfy 22% |
| `rail` 50,000, 20 s; 40 s | 4 | 6.38%; 4.01% | 3.90%; 3.79% | Relax 37%, Improve 30% |
| germanrr, 60 s | 4 | 0.65% | 0.65% | Tree 55%, Improve 27%, Satisfy 10% |
| dc1c, 60 s | 4 | 1.06% | 0.99% | Tree 68%, Improve 24% |

The relaxed `rail` now reaches its gap after 144 to 166 s of processor time. On 1,000 cores, with the reservations and the order but before the other rules, about 500 threads separated on rail03, and
up to 740 on `consist`, as means over 6 s. rail03 had 1.63% after 30 s, and `consist` with seed 41 had 3.52% after 40 s.

**Full-size models on 8 threads are not shown to have gained.** Under a load that varied between the runs, `consist` had 8.2% after 60 s before, and 9.9 to 35% with three intermediate versions.
The last rule, 45% for the first rounds, has only a unit test and the regression tests.

## Wrong guesses

- **That more preemption is harmless.** A preemption of the relaxation discards its separation. With 3% left to the other kinds on its worker, and a reservation that took the thread back after 0.1 s,
  rounds ended without cuts. It now leaves 1%, and a turn lasts 0.5 s.
- **That preemption kept a block from being refuted.** It had been refuted, under cuts that had become available earlier. The bound was then their finite objective limit, above every attainable objective,
  and nothing ended the job. After that fix, a running node task ignored the closed root. Turns that double were built for this guess; only a unit test shows their need.
- **That the gap tells the side from the start.** Before the first LP every schedule looks poor, so the dives kept the threads of the bound that would have shown otherwise. The first round on 8 threads took 43 s.
- **That credit is harmless.** While the tree held threads beyond its share, all other kinds saved the maximum, and a dive with a weight of 0.04 then kept a thread for 20 s. Credit is now limited by the current share.
- **That `racing` thread time is spent on simplex roots.** It is 9% on 1,000 cores, but only labels the workers that hold the root leaf. The tree had 1 or 2 threads.

## Open

- Regions took 330 to 660 threads on `refueling`, whose gap was on the side of the schedule. The share that the relaxation earns is too alike there and on `consist` to tell them apart.
- The trial of `Satisfy` is served first, and takes 16 to 22% on `consist` with 50,000 variables.
- Strong branching does not preempt. bab6 and the real weeks were not measured.
