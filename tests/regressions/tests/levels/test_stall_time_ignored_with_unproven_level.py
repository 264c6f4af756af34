"""docs/user/cli.md, Job options: `--stall-time` stops a job whose last level is proven and whose first is not.

With --control, the job has a gap, and so does not return to the first level.
"""

from support.base import require
from support.cluster import Cluster
from support.level_jobs import extend_until, wait_for_stop, write_shortage_model

TIME_LIMIT_SECONDS = 90


def test_stall_time_ignored_with_unproven_level(directory, is_control):
    arguments, _ = write_shortage_model(directory)
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job_id = cluster.submit_job(
            *arguments, "--time-limit", 2, "--gap", 1e-9 if is_control else 0
        )
        require(extend_until(cluster, job_id, lambda job: job["gap"] == 0)["gap"] == 0, "no proof")
        cluster.run_command("resume", job_id, "--stall-time", 1, "--time-limit", TIME_LIMIT_SECONDS)
        job = wait_for_stop(cluster, job_id)
        assert job["elapsed_seconds"] < TIME_LIMIT_SECONDS
        assert is_control or "stopped by stall_time" in job["detail"]
