# Workers that live for 30 to 60 s

**Problem.** Three one-thread workers with such lifetimes gave full-size `rail` no bound. Each new worker divided its thread between two dives and the first LP, and finished none.

**Decision.** The [reservation of the LP](thread-placement.md), and two rules from the lifetimes of the lost workers:

- A vacant role goes to the worker with the longest expected remaining life. Among equals the oldest one used to win, which is the next to end.
- Once there is a good schedule, a dive that most lost workers had not finished has no claim on a young worker. It had taken about half of such a life.

## Results

`rail` with 400,000 variables, three isolated one-thread workers, one run each on a loaded machine. The first workers start with a random part of their life. The builds also differ in other changes.

| Gap after | 55 s | 111 s | 148 s | 185 s | Time in message passing |
|---|--:|--:|--:|--:|--:|
| Reservation only, stable | 14.3% | 10.7% | 9.6% | 8.7% | 18% |
| Reservation only, SIGKILL | 16.5% | 13.0% | 11.0% | 10.4% | 18% |
| With roles by lifetime, SIGKILL | 14.3% | 11.4% | 10.6% | 9.5% | 28% |
| With roles by lifetime, SIGTERM | 14.6% | 12.1% | 10.8% | 10.1% | 25% |
| Both rules, SIGKILL | 16.0% | 10.8% | 9.5% | 8.6% | 10% |
| Both rules, stable | 12.2% | 9.4% | 8.9% | 8.5% | 21% |

With both rules, a gap takes 2.0 times as long as on stable workers at 13%, 1.4 times at 9.5% and 1.1 times at 8.6%. **The target of 1.3 is met only late.** The stable workers finished no
dive of message passing in the first of these runs, so on a model that depends on one the ratio would be worse.

Killing the leader and the head of five one-thread workers after 11 s left `consist` with 50,000 variables at 2.67% after 50 s, against 2.53%. Both runs reached 3% after 35 to 40 s. That is within the noise,
and was not measured on a large cluster.

## Not built

| Option | Why |
|---|---|
| Saving a dive | The state of message passing is a suspended coroutine with millions of messages |
| Moving a role before the expected loss | A move without a handover loses as much as the loss |
| Lifetimes in place of the probation | They say nothing about a worker that is older than all lost ones, which is the case beside a worker that keeps crashing |
