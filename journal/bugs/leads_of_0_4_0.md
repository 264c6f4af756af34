# Leads that remain at version 0.4.0

The testers saw or suspected these, and none has a test.

| Lead | State |
|---|---|
| An `unbounded` job on one thread, with a start and `--change-penalty`, reports another objective in 12 to 23% of the runs (A19) | Seen, also in earlier builds |
| With 40,000 continuous columns, a poor start was not improved in 35 s | Seen |
| With `AbsTol=1e-6`, a job's own plan as its start gets that tolerance again, and changed the result of 6 in 2,112 models | Seen, not examined |
| Two of 696 round trips through `--fix` with levels reported two violated rows instead of one | Seen, not examined |
| Queued jobs lower the memory limit of a level switch's completion (`create_completion_guard`) | One stall of 23 s at 128 MiB, without a control |
| The completions of several unproven levels run one after another, for up to 5 s each, and hold the budget of verified problems | Read |
| A stored job of `penalty_on_data_noise_stalls_job` is kept, and stalls where a new job does not | Seen for 10 s |
| `inspect` ends at its start under a `ulimit` within a window of 256 KiB near 1 GiB | Seen |
| `check` refuses CPLEX's solution for the range rows of an LP file, and SCIP's with `indslack_*` variables | Seen |
| `test_worker_churn_stalls_rail` failed once on a slow machine, with a gap of 10.04% at its limit of 240 s. It needs 43 to 210 s of processor time, depending on the machine | 44 repetitions passed |
| `test_reserve_resize_passes_space_check` failed its set-up once, on a machine that needed 102 s to fill the log. The state does not reach half of the log: it has 196 KB after 5 s, and 222 KB after 109 s. But from 256 KiB on, with the remaining entries, the reserve is a step larger than the one size that the test waited for. It now accepts both. That is the likely cause, and was not reproduced | 55 repetitions passed |
