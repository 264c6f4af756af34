# Task data from worker to worker

## Problem

All task messages passed through the leader, within 20 MB/s for each kind. On 125 workers it relayed 2,451 MB and dropped 915,000 messages in
one job of 140 s. It also sent every vector to every worker: a calculated 3.4 s for 1,000 workers.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Shape | Groups of 32 with heads, and links opened in advance | Direct connections on demand: every worker has to listen, a combiner sends 1,000 copies of a broadcast, and a first packet in a tunnel can take seconds |
| Group boundaries | A fixed size | Equal sizes, as for the challengers: one arrival can move hundreds of workers |
| Addresses | A range of process indices, which each hop divides among its links. Links are keyed by process id | Process ids for the sources: every worker needs a directory, 30 MB in all for 1,000 workers |
| Backpressure | A guard inside the payload counts it until its last copy is written. A head holds a semaphore permit in the same way | Blocking the sender: a search thread must not wait for the network |
| Trust in a peer's vector | Used once the leader has announced its objective | At once: a peer's message would prune |
| Root states | Whole blobs between peers, as before | Differences were not built. The leader sends six copies whatever the size of the cluster |

## Measurements

[Groups](../../docs/internals/groups.md#figures) has the emulation of 1,000 workers. On 8 cores with debug assertions, the slowest vector took 0.69 s.

**A wrong guess.** The leader sent 291 MB of vectors where the heads need about 50 MB. Requests made before the link opened cannot be
withdrawn, so members now wait for their link. The figure stayed at 298 MB. The emulated job has its first solution before any link exists,
which would explain the 250 MB, but that is not confirmed. The change stays, because a real first solution comes seconds later.

The first simulated scenario failed for a reason in the scenario: emulated fixings solved its job after 2 s.
