"""R27: on full disks, `jobs`, `cancel` and `delete` work also for a job that the upgrade restarts.

The archive has the directory of a replica of 0.3.0, whose active job has `--relax-rows` and a plan.
Never regenerate it. With --control, the disk fills after the upgrade.
"""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from support.base import fill_disk, mount_tmpfs, require_programs, rerun_with_unshare
from support.commands import require_success
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_on_full_disks_blocks_delete.tar.xz"
RESERVE_BYTES = 1 << 20


@pytest.mark.parametrize("is_deleted", [True, False])
def test_upgrade_on_full_disks_blocks_delete(request, directory, is_control, is_deleted):
    # The stored membership fixes the port, so the test also needs a network namespace.
    if "SHUNTER_TEST_IN_NAMESPACE" not in os.environ:
        require_programs("unshare", "mount", "ip", "fallocate")
        if subprocess.run(
            ["unshare", "-rmn", "mount", "-t", "tmpfs", "tmpfs", directory]
        ).returncode:
            pytest.skip("needs the permission to create a mount and a network namespace")
        rerun_with_unshare(request, "-rmn")
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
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
        commands = [["jobs"], ["status", 1]] + [["cancel", 1], ["delete", 1]] * is_deleted
        errors = [cluster.run_command(*command).get("error") for command in commands]
        assert errors == [None] * len(commands)
        if not is_deleted:
            job = cluster.api.get_status(1)
            assert (job["status"], job["bound"]) == ("running", None) and job["plan"]
            (disk / "filler").unlink()
            job = cluster.api.wait_for_status(1, lambda job: job["warnings"], "the restart")
            assert "restarted" in job["warnings"][0] and job.get("earlier_result") is None
