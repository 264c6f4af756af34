"""A job that the upgrade restarts also reports what became of its `--start-job`.

The archive has the directory of a replica of 0.3.0. Never regenerate it. The upgrade retires job 1, which has no
solution. That releases job 2, while the leader checks its large model with `--relax-rows`.
"""

from pathlib import Path

from support.base import rerun_in_network_namespace, wait_until
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_restart_overwrites_release.tar.xz"


def test_upgrade_restart_overwrites_release(request, directory):
    if rerun_in_network_namespace(request):
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        # A request for job 2 would check it before job 1.
        log_path = cluster.get_log_path(1)
        wait_until(lambda: log_path.read_text().count("checked a job") >= 2, 60, "the checks")
        job = cluster.api.wait_for_status(2, lambda job: job["status"] == "running", "the release")
        assert "restarted" in job["warnings"][0]
        assert job["warnings"][1:] == ["start: job 1 has no solution to start from"]
