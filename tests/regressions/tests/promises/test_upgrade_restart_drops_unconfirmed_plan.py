"""P2: a job that the upgrade restarts keeps its acknowledged plan.

The archive has two directories of a replica of 0.2.0. Never regenerate it. Job 1 has 6,000 random
equations, and an accepted start whose values are off by up to 1e-13. Its check exceeds the memory
of the coordinator. With --control, the job was cancelled before the upgrade.
"""

from pathlib import Path

import pytest

from support.base import require_programs, rerun_in_network_namespace, wait_until
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_restart_drops_unconfirmed_plan.tar.xz"
DATA_LIMIT_BYTES = 300 << 20
ACKNOWLEDGED_OBJECTIVE = 150066


def test_upgrade_restart_drops_unconfirmed_plan(request, directory, is_control):
    require_programs("prlimit")
    if rerun_in_network_namespace(request):
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        stored_directory = directory / ("cancelled" if is_control else "running")
        stored_directory.rename(cluster.get_data_directory(1))
        cluster.start_coordinator(1, prefix=["prlimit", "--core=0", f"--data={DATA_LIMIT_BYTES}"])
        cluster.wait_until_healthy()

        def get_upgraded_job():
            job = cluster.try_command("status", 1)
            is_restarted = any("restarted" in warning for warning in job.get("warnings", []))
            return (is_restarted or job.get("earlier_result")) and job

        job = wait_until(get_upgraded_job, 300, "the upgrade of the job")
        reply = cluster.run_command("solution", 1, "--solution", directory / "plan.sol")
        assert reply.get("error") is None
        assert job["objective"] == pytest.approx(ACKNOWLEDGED_OBJECTIVE)
        assert (job["status"], job["is_resumable"]) == ("cancelled", True)
