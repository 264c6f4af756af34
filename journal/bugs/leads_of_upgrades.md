# Leads about upgrades and recovery

The suspicions of the second operator tester, and what became of each.

| Lead | Result |
|---|---|
| A job that was retired after a refuted leaf skips the upgrade's check | [Confirmed](refuted_job_skips_upgrade_check.md), and fixed with another bug |
| A job of 0.2.0 stays `optimal` a few ulps beyond its cutoff | [Confirmed and fixed](upgrade_keeps_point_beyond_cutoff.md), also for counts |
| `recover --force` ranks diverged logs by random terms | [Confirmed and fixed](override_erases_diverged_log.md) |
| `recover --restore` fails on a full disk | [Confirmed and fixed](restore_fails_on_full_disk.md) |
| Reads wait while the upgrade restarts a full-size job | [Confirmed and fixed](upgrade_delays_job_list.md). One job takes about 1 s, but `jobs` waited for all of them |

## What shows that each release is still supported

| Release | Its data directory | Its weekly example |
|---|---|---|
| 925faed | `stored_job.rs`, format 2 | `weekly_example_of_925faed_runs` |
| 6533434 | The same, format 3 | `weekly_example_of_6533434_runs` |
| d1d5aa71 | The same, format 4, as a log and as a snapshot | The same commands as 6533434 |
| a52680ba | `test_released_week.py`, as a log and as a snapshot; `released_logs.rs`; `test_upgraded_jobs.py` | `weekly_example_of_a52680ba_runs` |

Before, only the present page ran, and no directory of a52680ba with a snapshot was opened by a replica.
