"""The directory in which 0.3.0 ran its weekly example opens whole, as a log and as a snapshot.

The archive has both directories, and the job list and the solutions that 0.3.0 returned. Never regenerate it.
"""

import json
from pathlib import Path

import pytest

from support.base import rerun_in_network_namespace
from support.commands import require_success, run_shunter
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "released_week.tar.xz"
FIELDS = ["name", "owner", "options", "objective", "node_count", "submitted_at", "finished_at"]
#: It has objective levels, so the upgrade retires it.
RELAXED_JOB_ID = "8"


@pytest.mark.parametrize("name", ["log", "snapshot"])
def test_released_week_opens_whole(request, directory, name):
    # The stored membership fixes the port.
    if rerun_in_network_namespace(request):
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        (directory / name).rename(cluster.get_data_directory(1))
        cluster.start_coordinator(1)
        cluster.api.wait_for_path("/readyz")
        jobs = require_success(cluster.run_command("jobs"))["jobs"]
        expected_jobs = json.loads((directory / "jobs.json").read_text())["jobs"]
        for job, expected in zip(jobs, expected_jobs, strict=True):
            assert [job[field] for field in FIELDS] == [expected[field] for field in FIELDS]
            is_retired = job["job_id"] == RELAXED_JOB_ID
            assert (job["status"] == "unverified") == is_retired
            result = job["earlier_result"] if is_retired else job
            assert (result["status"], result["bound"]) == (expected["status"], expected["bound"])
        for path in (directory / "solutions").iterdir():
            copy = directory / path.name
            require_success(cluster.run_command("solution", path.stem, "--solution", copy))
            assert copy.read_text() == path.read_text()
        assert "dispatch" in json.dumps(cluster.run_command("token", "list"))

        model = directory / "week12.mps"
        options = ["--variables", 2000, "--seed", 1, "--output", model]
        require_success(run_shunter("generate", "rail", *options))
        assert cluster.submit_job(model, "--request-id", "week12", "--gap", 0.03) == "1"
        cluster.start_worker()
        job_id = cluster.submit_job(model, "--start-job", 1, "--gap", 0.03)
        job = cluster.run_command("wait", job_id, timeout_seconds=300)
        assert job["objective"] <= jobs[0]["objective"]
