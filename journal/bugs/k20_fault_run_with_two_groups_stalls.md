# A fault run with 36 workers did not end (K20)

**Found by** the fault checks of version 0.3.0. With 36 workers in two groups on 4 cores, the jobs of seed 38112 committed only every 30 to 40 s.

**How it showed.** Of the seeds 38112 to 38143, 10 made no progress for 60 s after the last fault. The replicas lost their quorum whenever the workers joined, and regained it once those had suspended.

    tests/faults/check_faults.py run --seed SEED --seconds 70 --job-seconds 1 --threads $(yes 1 | head -36) [--large-models]

**Cause.** The harness. One thread forwards the bytes of all links, also between the replicas. For each new connection, that thread read the open files of up to 41 processes to find its sender.
A run has 4,000 to 10,000 connections, most of them between workers. In a failing run the thread was late by up to 9.4 s, and by 60 s in all. Each timeout caused more connections.

**Fix.** Another thread finds the senders, and one reading serves all waiting connections. The faults, the workload and the limits are unchanged.

**Result.** The same 32 seeds, with 122,156 requests, had no such stall. One further run of seed 38137 had one. The forwarding thread was still late by 36 s in all there, because the harness shares the 4 cores with 41 processes.

Seed 38128 fails another check, with either harness: a small `submit` succeeds only after 11 to 18 s. In the examined run, the harness was sending a large model through the same proxies, and probably the log's entries waited behind it.
[Later runs](leads_of_memory_and_clients.md) did not repeat that.

**Test.** None in the suite, since the runs need minutes on a machine of their own.
