"""J16, J45, O23: the upgrade's check of one stored solution blocks no other job.

The archive has two directories of a replica of 0.2.0. Never regenerate it. Job 1 has 6,000 random
equations and a start, and job 2 is small. Both are cancelled. In `rounded`, the values of the start
are off by up to 1e-14. With --control they are exact.
"""

from pathlib import Path

from support.base import rerun_in_network_namespace
from support.cpu_time import wait_within_cpu_limit
from support.stored_cluster import StoredCluster

NAME = "upgrade_check_of_solution_blocks_all_jobs"
ARCHIVE_PATH = Path(__file__).with_name("data") / f"{NAME}.tar.xz"
#: The control needs 0.1 s.
CPU_LIMIT_SECONDS = 5


def test_upgrade_check_of_solution_blocks_all_jobs(request, directory, is_control):
    if rerun_in_network_namespace(request):
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        (directory / ("exact" if is_control else "rounded")).rename(cluster.get_data_directory(1))
        coordinator = cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        # The first request for a job starts the check of job 1.
        cluster.try_command("status", 1, timeout_seconds=2)

        def read_small_job():
            return cluster.try_command("status", 2, timeout_seconds=2).get("status")

        status = wait_within_cpu_limit(read_small_job, [coordinator], CPU_LIMIT_SECONDS)
        assert status == "cancelled"
