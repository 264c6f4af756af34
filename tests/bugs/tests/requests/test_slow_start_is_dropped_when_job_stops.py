"""A feasible start whose check takes over 2 s is dropped if its command also stops the job.

--control rounds the start up instead of down, so that its check needs no LP solve.
"""

from support.base import describe_result, require
from support.models import write_covering_model_and_start
from support.request_cluster import Cluster
from support.solves import run_shunter


def test_slow_start_is_dropped_when_job_stops(directory, is_control):
    model_path, start_path = write_covering_model_and_start(directory, is_control)
    result = run_shunter(directory, "check", model_path, start_path)
    require(result.get("feasible"), f"check refuses the start: {result}")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.start_replicas()
        cluster.start_workers(1)
        options = ["--start", start_path, "--time-limit", 0]
        job_id = cluster.require_command("submit", model_path, *options)["job_id"]
        status = cluster.wait_for_status(
            job_id, lambda job: job["status"] == "time_limit", "the status time_limit"
        )
        assert status["objective"] is not None, describe_result(
            f"an objective of about {result['objective']}", f"none, and the start {status['start']}"
        )
