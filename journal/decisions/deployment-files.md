# The systemd units gave up, and the Slurm script left its cache

Both were found in a review of `deploy/`. `test_deployment_files.py` shows them, with a mock of `srun`. Neither systemd nor Slurm was run.

The units took exit code 2 for a wrong configuration, and never restarted after it. But a `cluster.toml` or a data directory on an unavailable file system gives
the same code, and so does a lock that a dying process still holds. No exit code can separate those from a wrong path, so the units now always restart.
The cost is a log line every 2 s for a configuration that is really wrong. A full or failing disk under `--data-dir` now gives the documented exit code 1
(`disk_error_is_no_bad_input`).

The Slurm script left up to 17 models in `/tmp/shunter-JOB` on every node. Each task now runs its worker from a shell that forwards SIGTERM, waits, and removes
its directory. SIGKILL still leaves it. A `SHUNTER_CACHE_DIR` is the user's, and is kept.

The test of that script then failed once with the exit code 255. If SIGTERM reaches the shell and the worker together, bash's interrupted `wait` can lose the worker's
status. With a child that exits at once, on one core, that happened in 379 of 400 runs. The shell now polls before it waits, and lost none of 400.
