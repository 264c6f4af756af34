"""A feasible start whose check takes over 2 s is dropped if its command also stops the job.

--control rounds the start up instead of down, so that its check needs no LP solve.
"""

from support.base import describe_result, require
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.models import write_covering_model_and_start


def test_slow_start_is_dropped_when_job_stops(directory, is_control):
    model_path, start_path = write_covering_model_and_start(directory, is_control)
    result = run_shunter("check", model_path, start_path, timeout_seconds=50)
    require(result.get("feasible"), f"check refuses the start: {result}")
    with Cluster(directory, replica_count=1, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_workers(1)
        options = ["--start", start_path, "--time-limit", 0]
        job_id = require_success(cluster.run_command("submit", model_path, *options))["job_id"]
        status = cluster.api.wait_for_status(
            job_id, lambda job: job["status"] == "time_limit", "the status time_limit"
        )
        assert status["objective"] is not None, describe_result(
            f"an objective of about {result['objective']}", f"none, and the start {status['start']}"
        )
