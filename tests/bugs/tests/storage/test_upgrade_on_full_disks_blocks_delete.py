"""R27: on full disks, `jobs`, `cancel` and `delete` work also for a job that the upgrade restarts.

The archive has the directory of a replica of 0.3.0, whose active job has `--relax-rows` and a plan.
Never regenerate it. With --control, the disk fills after the upgrade.
"""

import os
import shutil
import subprocess
import tarfile
import tomllib
from pathlib import Path

import pytest

from support.base import fill_disk, mount_tmpfs, require_programs, rerun_with_unshare
from support.cluster import Cluster
from support.commands import require_success

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_on_full_disks_blocks_delete.tar.xz"
RESERVE_BYTES = 1 << 20


@pytest.mark.xfail(strict=True, reason="each read first restarts the job, which stores a blob")
def test_upgrade_on_full_disks_blocks_delete(request, directory, is_control):
    # The stored membership fixes the port, so the test also needs a network namespace.
    if "SHUNTER_TEST_IN_NAMESPACE" not in os.environ:
        require_programs("unshare", "mount", "ip", "fallocate")
        if subprocess.run(
            ["unshare", "-rmn", "mount", "-t", "tmpfs", "tmpfs", directory]
        ).returncode:
            pytest.skip("needs the permission to create a mount and a network namespace")
        rerun_with_unshare(request, "-rmn")
        return
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    with Cluster(directory, replica_count=1) as cluster:
        shutil.copy(directory / "cluster.toml", cluster.config_path)
        address = tomllib.loads(cluster.config_path.read_text())["replicas"][0]["address"]
        cluster.ports[1] = int(address.split(":")[1])
        disk = cluster.get_data_directory(1)
        mount_tmpfs(request, disk, 32)
        shutil.copytree(directory / "0.3.0", disk, dirs_exist_ok=True)
        # An archive does not keep the blocks of the reserve.
        (reserve := disk / "space-reserve").touch()
        subprocess.run(["fallocate", "-n", "-l", str(RESERVE_BYTES), reserve], check=True)
        if is_control:
            cluster.start_coordinator(1)
            cluster.api.wait_for_path("/readyz")
            require_success(cluster.run_command("jobs"))
            cluster.stop_node(1)
        fill_disk(disk)
        cluster.start_coordinator(1)
        cluster.api.wait_for_path("/readyz")
        commands = [["jobs"], ["status", 1], ["cancel", 1], ["delete", 1]]
        errors = [cluster.run_command(*command).get("error") for command in commands]
        assert errors == [None] * len(commands)
