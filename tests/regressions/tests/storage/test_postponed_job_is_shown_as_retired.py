"""R27, J45: a job whose restart the upgrade has postponed stays readable, and is not shown as retired.

The archive is that of `test_upgrade_on_full_disks_blocks_delete`. With --control, the disk fills after the upgrade.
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


def test_postponed_job_is_shown_as_retired(request, directory, is_control):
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
        job = require_success(cluster.run_command("status", 1))
        commands = [["log", 1], ["report", 1, "--output", directory / "report.html"]]
        commands.append(["compare", 1, 1])
        errors = [cluster.run_command(*command).get("error") for command in commands]
        fields = job["status"], job["is_resumable"], job.get("earlier_result")
        assert (errors, fields) == ([None] * len(commands), ("running", False, None))
        assert job["bound"] is None and "resume" not in (job["detail"] or "")
