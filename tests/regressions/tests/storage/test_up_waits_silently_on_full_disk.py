"""On a full disk `up` says so and takes a `delete`, and its workers join once there is space."""

from support.base import fill_disk, mount_tmpfs, rerun_in_mount_namespace, wait_until
from support.commands import require_success
from support.models import SMALL_MODEL
from support.up import UpCluster


def test_up_waits_silently_on_full_disk(request, directory):
    if rerun_in_mount_namespace(request, directory):
        return
    disk, model_path, log_path = directory / "disk", directory / "model.lp", directory / "up.log"
    mount_tmpfs(request, disk, 32)
    model_path.write_text(SMALL_MODEL)
    options = ["--workers", 1, "--threads", 1]
    with UpCluster(disk / "cluster", *options) as cluster:
        job_id = require_success(cluster.run_command("solve", model_path))["job_id"]
        wait_until(lambda: len(list(disk.glob("*/*/space-reserve"))) == 3, 30, "the reserves")
    fill_disk(disk)
    try:
        command = [cluster.binary, "up", "--data-dir", cluster.directory, *options]
        cluster.start_process("up", command, log_path)
        assert wait_until(lambda: "export SHUNTER_CLUSTER" in log_path.read_text(), 60)
        assert "shunter delete" in log_path.read_text()
        assert cluster.run_command("delete", job_id)["exit_code"] == 0
        (disk / "filler").unlink()
        assert wait_until(lambda: cluster.try_command("status").get("worker_count"), 60)
        assert wait_until((cluster.directory / "processes.json").exists, 30)
    finally:
        cluster.stop_node("up")
