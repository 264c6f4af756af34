"""A15, A29: a job that the upgrade searches again admits the plan whose cost is exactly its cutoff.

The archive has a replica of 0.3.0. Never regenerate it. Each job has `--start plan.sol --change-penalty 1000
--relax-rows 'train_*'`, and that plan costs 858.91. Jobs 1 and 2 are `optimal`, and jobs 3 and 4 have had no worker.
The odd jobs have `--cutoff 858.91`, and the even ones, which are the control, 858.92.
"""

from pathlib import Path

import pytest

from support.base import rerun_in_network_namespace
from support.commands import require_success
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_searches_rounded_change_penalty.tar.xz"
OPTIONS = ["--change-penalty=1000", "--relax-rows=train_*"]


@pytest.mark.parametrize("stored_job_id", [1, 3], ids=["ended", "active"])
def test_upgrade_searches_rounded_change_penalty(request, directory, is_control, stored_job_id):
    if rerun_in_network_namespace(request):
        return
    job_id, cutoff = (stored_job_id + 1, 858.92) if is_control else (stored_job_id, 858.91)
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        cluster.start_coordinator(1)
        require_success(cluster.run_command("status", job_id))
        cluster.start_worker()
        job = require_success(cluster.run_command("wait", job_id))
        if job.get("earlier_result") and job["is_resumable"]:
            successor = require_success(cluster.run_command("resume", job_id))
            job = cluster.run_command("wait", successor["job_id"])
        elif job.get("earlier_result"):
            arguments = ["--start", directory / "plan.sol", "--cutoff", cutoff, *OPTIONS]
            job = cluster.run_command("solve", directory / "model.lp", *arguments)
    assert (job["status"], job["objective"]) == ("optimal", pytest.approx(858.91))
