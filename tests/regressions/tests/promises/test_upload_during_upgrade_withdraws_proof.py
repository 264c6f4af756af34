"""docs/operations/operations.md, Jobs of an earlier version: a job whose check fits the leader keeps its result.

The archive has the directory of a replica of 0.3.0. Never regenerate it. Job 1 is optimal, and has
a million nonzeros, 1,000 random equations and a start whose values are off by up to 1e-13.
Another model is submitted during its check. With --control, that submit follows the check.
"""

from pathlib import Path

from support.base import require_programs, rerun_in_network_namespace
from support.commands import require_success
from support.level_jobs import wait_for_status
from support.models import format_terms
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "upload_during_upgrade_withdraws_proof.tar.xz"
NAMES = [f"x{index}" for index in range(1000)]
#: The coordinator counts half of this as its memory.
DATA_LIMIT_BYTES = 512 << 20


def format_large_model():
    rows = "".join(
        f" {format_terms((1 + row * column % 97 for column in range(1000)), NAMES)} <= 9000\n"
        for row in range(2000)
    )
    return f"Minimize\n x0\nSubject To\n{rows}End\n"


def test_upload_during_upgrade_withdraws_proof(request, directory, is_control):
    require_programs("prlimit")
    if rerun_in_network_namespace(request):
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        model = cluster.write_file("model.lp", format_large_model())
        (directory / "0.3.0").rename(cluster.get_data_directory(1))
        cluster.start_coordinator(1, prefix=["prlimit", "--core=0", f"--data={DATA_LIMIT_BYTES}"])
        # The first request raises the cluster version, which starts the check.
        cluster.wait_until_healthy()
        if is_control:
            require_success(cluster.run_command("status", 1))
        cluster.submit_job(model)
        job = require_success(cluster.run_command("status", 1))
        assert (job["status"], job.get("earlier_result")) == ("optimal", None)


def test_upload_during_restart_stops_job(request, directory):
    """Job 1 of this archive of 0.3.0 is running, and has `--relax-rows` and 1,300 random equations."""
    require_programs("prlimit")
    if rerun_in_network_namespace(request):
        return
    archive_path = ARCHIVE_PATH.with_name("upload_during_restart_stops_job.tar.xz")
    with StoredCluster(directory, archive_path) as cluster:
        model = cluster.write_file("model.lp", format_large_model())
        (directory / "0.3.0").rename(cluster.get_data_directory(1))
        cluster.start_coordinator(1, prefix=["prlimit", "--core=0", f"--data={DATA_LIMIT_BYTES}"])
        cluster.wait_until_healthy()
        cluster.submit_job(model)

        def is_upgraded(job):
            return job.get("earlier_result") or any("restarted" in text for text in job["warnings"])

        job = wait_for_status(cluster, 1, is_upgraded, "the upgrade of the job", 300)
        assert (job["status"], job["levels"][0]["objective"]) == ("running", 1)
