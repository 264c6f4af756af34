"""A31, O30: `resume` of a job of 0.2.0 gives the optimum of its file, or is refused.

The archive has one replica's directory as 0.2.0 left it, and after a start of 0.3.0, which retired
the job. Never regenerate it. The file has `2.5 x <= 12.4999993`, which 0.2.0 stored with the side
12.5, and a row with an allowance. With --control, the upgrade skips 0.3.0.
"""

from pathlib import Path

from support.base import rerun_in_network_namespace
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "twice_upgraded_job_resumes_altered_model.tar.xz"
OPTIMUM = 405


def test_twice_upgraded_job_resumes_altered_model(request, directory, is_control):
    # The stored membership fixes the port.
    if rerun_in_network_namespace(request):
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        (directory / ("0.2.0" if is_control else "0.3.0")).rename(cluster.get_data_directory(1))
        cluster.start_coordinator(1)
        cluster.api.wait_for_path("/readyz")
        cluster.start_worker()
        is_resumable = cluster.api.get_status(1)["is_resumable"]
        successor = cluster.run_command("resume", 1)
        assert is_resumable == ("error" not in successor)
        if successor.get("error") != "conflict":
            job = cluster.run_command("wait", successor["job_id"])
            assert (job["status"], job["objective"]) == ("optimal", OPTIMUM)
