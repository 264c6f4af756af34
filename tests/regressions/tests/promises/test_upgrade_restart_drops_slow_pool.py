"""The upgrade keeps the pool of a running job, also if its check is slow.

The archive has the directory of a replica of 0.3.0. Never regenerate it. Job 1 is running, and has
900 random equations and costs that cancel. The second solution of its pool is off by up to 1e-13.
The coordinator is suspended during the check of that solution. With --control, it is not.
"""

import signal
import time
from pathlib import Path

from support.base import rerun_in_network_namespace
from support.commands import require_success
from support.cpu_time import wait_within_cpu_limit
from support.level_jobs import wait_for_status
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_restart_drops_slow_pool.tar.xz"
POOL_TIMEOUT_SECONDS = 60


def is_upgraded(job):
    return job["status"] != "running" or any("restarted" in text for text in job["warnings"])


def test_upgrade_restart_drops_slow_pool(request, directory, is_control):
    if rerun_in_network_namespace(request):
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        (directory / "0.3.0").rename(cluster.get_data_directory(1))
        leader = cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        # That check is the first step that takes processor time.
        wait_within_cpu_limit(lambda: False, [leader], 1)
        if not is_control:
            cluster.send_signal(1, signal.SIGSTOP)
            time.sleep(POOL_TIMEOUT_SECONDS)
            cluster.send_signal(1, signal.SIGCONT)
            cluster.wait_until_healthy()
        wait_for_status(cluster, 1, is_upgraded, "the upgrade of the job", 300)
        assert len(require_success(cluster.run_command("pool", 1))["solutions"]) == 2
