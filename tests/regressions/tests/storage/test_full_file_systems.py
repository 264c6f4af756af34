"""R25, R27: the space reserve works on ext4 and XFS, which keep free blocks for their own use.

As root, a replica took a full ext4 disk for one with space. On XFS it could not take its reserve back.
Needs root, for the loop devices.
"""

import os
import shutil
import subprocess

import pytest

from support.base import require_programs, rerun_with_unshare
from support.cluster import Cluster
from support.commands import require_success
from support.full_disks import get_reserved_bytes, wait_for_reserves
from support.service_user import SERVICE_USER_ID, SERVICE_USER_PREFIX, run_service_cluster

MODEL = "Minimize\n obj: x\nSubject To\n c: x >= 1\nEnd\n"
FILL_SCRIPT = """touch "$0"; for step in 67108864 4194304 262144 4096; do
    while fallocate --offset $(stat -c %s "$0") --length $step "$0"; do :; done; done"""


def rerun_as_root_in_mount_namespace(request, file_system):
    """Returns False if the calling test is already in that namespace."""
    if "SHUNTER_TEST_IN_NAMESPACE" in os.environ:
        return False
    require_programs("unshare", f"mkfs.{file_system}")
    if os.geteuid() != 0 or subprocess.run(["unshare", "-m", "true"]).returncode != 0:
        pytest.skip("needs root, to mount an image")
    rerun_with_unshare(request, "-m")
    return True


def mount_image(directory, file_system):
    """The mount ends with the namespace of the test."""
    image_path, mount_point = directory / "disk.img", directory / "disk"
    mount_point.mkdir()
    image_path.touch()
    os.truncate(image_path, 320 << 20)
    subprocess.run([f"mkfs.{file_system}", "-q", image_path], check=True, capture_output=True)
    if subprocess.run(["mount", "-o", "loop", image_path, mount_point]).returncode != 0:
        pytest.skip(f"needs a loop device, and a kernel with {file_system}")
    image_path.unlink()
    return mount_point


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_delete_commits_after_restarts_on_full_disk(request, directory, file_system):
    if rerun_as_root_in_mount_namespace(request, file_system):
        return
    mount_point = mount_image(directory, file_system)
    with Cluster(directory, replica_count=1) as cluster:
        cluster.get_data_directory = lambda _: mount_point / "data"
        cluster.bootstrap_cluster()
        model = cluster.write_file("model.lp", MODEL)
        job_id = cluster.submit_job(model)
        require_success(cluster.run_command("cancel", job_id))
        wait_for_reserves(cluster)
        for _ in range(3):
            cluster.stop_node(1)
            assert get_reserved_bytes(cluster, 1) > 0
            subprocess.run(["sh", "-c", FILL_SCRIPT, mount_point / "filler"], capture_output=True)
            cluster.start_coordinator(1)
            assert cluster.run_command("jobs")["exit_code"] == 0
            wait_for_reserves(cluster)
        assert cluster.run_command("delete", job_id)["exit_code"] == 0


@pytest.mark.xfail(reason="released blocks refill the share of root", strict=True)
def test_ext4_root_writer_voids_space_reserve(request, directory):
    if rerun_as_root_in_mount_namespace(request, "ext4"):
        return
    with run_service_cluster() as cluster:
        job_id = cluster.submit_job(cluster.write_file("model.lp", MODEL))
        require_success(cluster.run_command("cancel", job_id))
        mount_point = mount_image(cluster.directory, "ext4")
        try:
            for replica_id in cluster.replica_ids:
                cluster.stop_node(replica_id)
                shutil.move(cluster.get_data_directory(replica_id), mount_point / str(replica_id))
            subprocess.run(["chown", "-R", str(SERVICE_USER_ID), mount_point], check=True)
            cluster.get_data_directory = lambda replica_id: mount_point / str(replica_id)
            for replica_id in cluster.replica_ids:
                cluster.start_coordinator(replica_id, prefix=SERVICE_USER_PREFIX)
            wait_for_reserves(cluster)
            for replica_id in cluster.replica_ids:
                cluster.stop_node(replica_id)
            subprocess.run(["sh", "-c", FILL_SCRIPT, mount_point / "filler"], capture_output=True)
            for replica_id in cluster.replica_ids:
                cluster.start_coordinator(replica_id, prefix=SERVICE_USER_PREFIX)
            assert cluster.run_command("delete", job_id)["exit_code"] == 0
        finally:
            subprocess.run(["umount", "--lazy", mount_point])
