"""docs/user/objectives.md, Status: a start that discards levels also withdraws the status that rested on them.

With --control, the start comes with `resume` instead of a repeated submit.
"""

import pytest

from support.base import require
from support.cluster import Cluster
from support.level_jobs import extend_until, list_objectives, wait_for_stop, write_shortage_model


@pytest.mark.parametrize(
    ("option", "value", "status"), [("--cutoff", 4, "cutoff"), ("--gap", 0.01, "optimal")]
)
def test_start_fails_stopped_job_with_levels(directory, is_control, option, value, status):
    arguments, start_path = write_shortage_model(directory)
    arguments += [option, value, "--time-limit", 2, "--request-id", "week"]
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job_id = cluster.submit_job(*arguments)
        job = extend_until(cluster, job_id, lambda job: job["bound"] is not None)
        require(job["levels"][0]["objective"] > 0, job)
        if not is_control:
            job = cluster.run_command("submit", *arguments, "--start", start_path)
            assert job["status"] in ("cancelled", "time_limit") and job["is_resumable"]
            assert (list_objectives(job), job["bound"], job["stalled_seconds"]) == (
                [0, None],
                None,
                None,
            )
        cluster.run_command("resume", job_id, "--no-time-limit", "--start", start_path)
        assert wait_for_stop(cluster, job_id)["status"] == status
