"""A3, A31: a job of 0.3.0 with three levels gets the optimum of its file after the upgrade.

The archive has the models and the directory of a replica of 0.3.0. Never regenerate it. Job 1 has
ended at 21,000, and job 2 is queued. With --control, the test submits the file again.
"""

from pathlib import Path

import pytest

from support.base import rerun_in_network_namespace
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_restarts_levels_without_weights.tar.xz"
JOB_IDS = {"retired": 1, "queued": 2}


@pytest.mark.parametrize("name", JOB_IDS)
def test_upgrade_restarts_levels_without_weights(request, directory, is_control, name):
    if rerun_in_network_namespace(request):
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        (directory / "0.3.0").rename(cluster.get_data_directory(1))
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        job = cluster.run_command("status", JOB_IDS[name])
        cluster.start_worker()
        job_id = job["job_id"]
        is_retired = bool(job.get("earlier_result"))
        if is_control or (is_retired and not job["is_resumable"]):
            job_id = cluster.submit_job(directory / f"{name}.lp")
        elif is_retired:
            job_id = cluster.run_command("resume", job_id)["job_id"]
        assert cluster.run_command("wait", job_id)["objective"] == pytest.approx(9000)
