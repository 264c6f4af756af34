"""O27, R23: `wait --solution` runs through the rolling upgrade of a job with objective levels.

The archive has one of three replicas of 0.3.0, whose job is in its last level. Never regenerate it.
The cluster version rises once replica 3 runs. With --control, `wait` starts after that.
"""

import shutil
import subprocess
import tarfile
import tomllib
from pathlib import Path

from support.base import rerun_in_network_namespace, wait_until
from support.cluster import Cluster
from support.commands import require_success

ARCHIVE_PATH = Path(__file__).with_name("data") / "wait_takes_upgrade_for_restore.tar.xz"


def test_wait_takes_upgrade_for_restore(request, directory, is_control):
    # The stored membership fixes the ports.
    if rerun_in_network_namespace(request):
        return
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    with Cluster(directory) as cluster:
        shutil.copy(directory / "cluster.toml", cluster.config_path)
        for replica in tomllib.loads(cluster.config_path.read_text())["replicas"]:
            cluster.ports[replica["id"]] = int(replica["address"].split(":")[1])
        cluster.force_recovery(1)
        for replica_id in [1, 2]:
            cluster.start_coordinator(replica_id)
        cluster.api.wait_for_path("/readyz", [1, 2])

        def complete_upgrade():
            cluster.start_coordinator(3)
            cluster.api.wait_for_status(1, lambda job: job["warnings"], "the restart of the job")

        if is_control:
            complete_upgrade()
        plan = directory / "plan.sol"
        client = cluster.start_node("wait", "wait", 1, "--solution", plan)
        wait_until(plan.exists, 30, "the solution file")
        if not is_control:
            complete_upgrade()
        require_success(cluster.run_command("cancel", 1))
        client.wait(30)
        assert "restored from an earlier state" not in cluster.get_log_path("wait").read_text()
