# A long queue made every command slow

A lead from a review of the code, with a restart of 53 s for 10,000 queued jobs. `Ledger::advance_queue` visited each queued job after each command, to
compare its deadline, so a replay of n submits took n² steps.

It now handles the front of the queue, the jobs that the command touched, and the due entries of an index of deadlines. The index is not stored, and the first
command after a snapshot rebuilds it. Statuses and times are the same as before, so stored logs replay unchanged.

`crates/cluster/ledger/tests/queue.rs` replays 100,000 queued jobs, and checks the deadlines through random commands, snapshots and a clock that steps back.
