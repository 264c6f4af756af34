# Under churn, the replicas' write rate and the workers' caches kept growing

**Found by** the hour-long [churn run](../../docs/benchmarks/fault-checks.md#worker-churn), after [the first fix](root_states_fill_the_disks.md) of the write rate.

**How it showed.** Between the second and the last quarter of the hour, each replica's writes rose from 34 to 47 MiB a minute, and the caches of three workers from 143 to 239 MiB.

**Causes.** Each makes a figure proportional to the size of the relaxation's state, which grows with the cuts.

- The pace belonged to one combiner. Its successor published after 1 to 2 s, almost without progress, and a handover added one more state.
- The interval followed the size of the state that the combiner had *loaded*. The first combiner of a job had loaded none, so a stable cluster was not paced at all.
- Each new combiner of the decomposition wrote the state that it had just read, and then one every 8 s for the whole job: up to 14 MiB a minute.
- A cache kept 16 files besides those in use. Superseded states filled them, although nobody requests such a state again.

**Fix.** The relaxation's state carries the time on the job's clock at which its successor is due, as a suffix that earlier releases ignore. An early state delays the next one, and a late one
advances it. The decomposition's interval grows with the job's age to 40 s, and its states are due at multiples of it on the job's clock. A cache removes a state once no process uses it.

**Result.** The hour-long run passes its unchanged checks. The writes stay at 24 to 25 MiB a minute, and the caches have 91, 105 and 112 MiB.
The final gap was 2.18% instead of 1.92%, but on another machine, and the seed of the earlier run's model is not recorded.

**Rejected.** A full interval from each takeover: workers that live for less than the interval would never save anything. A rate that falls with the job's age: late in a job, it has the same effect.

**Cost.** A fault repeats up to 40 s of the decomposition instead of 8 s, and up to two intervals of the relaxation after a handover. In a stable cluster, the other workers get the relaxation's point at the documented
pace, which is rarer than before from the eighth round on. Handovers are never refused, so combiners that are terminated more often than once an interval still exceed the rate.

**Tests.** `new_combiners_keep_the_rate_of_large_states` and `interval_follows_the_size_of_the_own_states` in `crates/solver/root/tests/tasks`, and the unit tests of `root/src/pacing.rs`,
`decompose/src/combiner/publication.rs` and `worker/src/blob_cache.rs`.
