# Finding leaks with a soak run

## The problem

A fault run lasts a minute and kills every process in it, so it cannot show a leak. The target is a run of three days.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Which processes live long | None; all but the victims; a fixed set | Two of five replicas and two of three workers. Where a fault would kill one of them, it pauses it. They still see every election, reconnection and membership change, and they often lead. `override_barrier` needs all replicas stopped, and is left out. |
| Growth test | A regression slope; the maximum; a low quantile per window | The lower quartile. A large job triples a worker's memory and a snapshot does so for a replica, so the slope and the maximum follow the draws. A leak raises the floor. The limits were fixed before the first run, and never changed. |
| Snapshots | Drawn like the other faults; periodic | Every 120 s. Drawn at random, their 70 MB models made the disk level wander between 320 and 850 MiB, which would hide any leak. |
| Exports | Checked at the end; checked meanwhile | Meanwhile, and then deleted. A large one has about 10 MB. |

## What it found

Levels are MiB of resident memory in the last three quarters of a run, for the processes that were never restarted.

| Allocator | Minutes | Replica | Worker | Verdict |
|---|---:|---|---|---|
| glibc | 30 | 62, 94, 103 | 394, 435, 480 | Grows |
| mimalloc with transparent huge pages | 25 | 142, 182, 183 | 110 to 210 in single samples | Grows |
| mimalloc without them | 30 | 57, 67, 72 | 82, 79, 69 | Passes |
| The same, final run | 61 | 77, 74, 77 | 76, 79, 73 | Passes |

**The first guess was a leak in the worker.** It was not. A preloaded library printed glibc's `mallinfo2` every 5 s
during another soak run: between jobs a worker held 0.3 to 1 MiB of live heap, and a replica 6 to 9 MiB. The rest was
free memory in glibc's arenas, which appeared as anonymous mappings of up to 64 MiB each. With mimalloc, 156 of a
replica's 162 MiB of anonymous memory were huge pages, which a few live objects keep resident. Huge pages are now off.

To separate the causes, the live heap of a follower was also read after single kinds of event, each time after a
snapshot: 2.5 MiB at the start, and 4.7 MiB after 2,000 jobs, 300 worker restarts and 24 elections. The second half of
these events added 0.5 MiB. A worker stayed at 0.3 MiB. After 30 replaced and 50 emptied replicas the follower held 4.3
MiB, of which the second half added 0.2.

The 25-minute run also failed on disk (268, 402, 412 MiB). Its warm-up was 6 minutes, and unreferenced blobs stay for
10. A soak run needs at least 50 minutes for that verdict.

## Faults of the harness

- Removed replicas kept their directories and backups, 5.5 GB after 20 minutes. They are now deleted.
- Readers kept asking removed replicas, so that ever more requests went nowhere.
