"""A data directory works without /proc, as in a chroot. With --control, /proc is mounted."""

import subprocess

from support.base import rerun_in_mount_namespace
from support.commands import run_shunter
from support.models import SMALL_MODEL


def test_data_directory_needs_proc(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    if not is_control:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/proc"], check=True)
        request.addfinalizer(lambda: subprocess.run(["umount", "/proc"]))
    (model := directory / "model.lp").write_text(SMALL_MODEL)
    for _ in range(2):
        job = run_shunter("solve", model, "--data-dir", directory / "state", "--threads", 1)
        assert (job.get("job_id"), job.get("status")) == ("1", "optimal"), job
