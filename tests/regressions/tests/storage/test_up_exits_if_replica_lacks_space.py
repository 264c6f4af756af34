"""R26, R27: the replicas of `up` share a disk, and a lack of space on it leaves a way to `delete`.

With --control, the disk has the space for every copy of the second model.
"""

import os
import signal

from support.base import limit_free_space, mount_tmpfs, rerun_in_mount_namespace, wait_until
from support.commands import require_success, run_shunter
from support.up import UpCluster


def generate_model(directory, seed):
    path = directory / f"rail-{seed}.mps"
    options = ["--variables", 20_000, "--seed", seed, "--output", path]
    require_success(run_shunter("generate", "rail", *options))
    return path


def add_first_job(cluster, directory):
    """Returns its id and the size of its blob."""
    job_id = require_success(cluster.run_command("submit", generate_model(directory, 0)))["job_id"]
    require_success(cluster.run_command("cancel", job_id))
    for pattern in ["*/blob-*", "*/space-reserve"]:
        wait_until(lambda: len(list(cluster.directory.glob(pattern))) >= 3, 30, pattern)
    return job_id, max(path.stat().st_size for path in cluster.directory.glob("*/blob-*"))


def assert_delete_after_restart(cluster, directory, job_id):
    log_path = directory / "up.log"
    try:
        command = [cluster.binary, "up", "--data-dir", cluster.directory, "--workers", 0]
        process = cluster.start_process("up", command, log_path)
        wait_until(
            lambda: process.poll() is not None or "export SHUNTER_CLUSTER" in log_path.read_text(),
            60,
        )
        assert "export SHUNTER_CLUSTER" in log_path.read_text()
        assert cluster.run_command("delete", job_id)["exit_code"] == 0
    finally:
        cluster.stop_node("up")


def test_up_exits_if_replica_lacks_space(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    mount_tmpfs(request, directory / "disk", 128)
    with UpCluster(directory / "disk" / "cluster", "--workers", 0) as cluster:
        job_id, blob_bytes = add_first_job(cluster, directory)
        limit_free_space(directory / "disk", int(blob_bytes * (5 if is_control else 2.5)))
        reply = cluster.try_command("submit", generate_model(directory, 1))
        assert is_control or "too full" in reply["message"]
    assert_delete_after_restart(cluster, directory, job_id)


def test_up_starts_without_replica_that_cannot_catch_up(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    mount_tmpfs(request, directory / "disk", 128)
    with UpCluster(directory / "disk" / "cluster", "--workers", 0) as cluster:
        job_id, blob_bytes = add_first_job(cluster, directory)
        os.kill(cluster.nodes[2]["pid"], signal.SIGKILL)
        require_success(cluster.run_command("submit", generate_model(directory, 1)))
    limit_free_space(directory / "disk", int(blob_bytes * (5 if is_control else 0.6)))
    assert_delete_after_restart(cluster, directory, job_id)
