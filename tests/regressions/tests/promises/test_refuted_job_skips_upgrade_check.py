"""A31: the upgrade also checks the model of a job that 0.3.0 retired after a refuted leaf.

The archive has the directory of a replica of 0.3.0 with two such jobs. Never regenerate it. Only the
first relaxes a row of integer variables that has an allowance, so its model is outdated.
"""

from pathlib import Path

from support.base import rerun_in_network_namespace
from support.stored_cluster import StoredCluster

ARCHIVE_PATH = Path(__file__).with_name("data") / "refuted_job_skips_upgrade_check.tar.xz"


def test_refuted_job_skips_upgrade_check(request, directory):
    # The stored membership fixes the port.
    if rerun_in_network_namespace(request):
        return
    with StoredCluster(directory, ARCHIVE_PATH) as cluster:
        cluster.start_coordinator(1)
        cluster.api.wait_for_path("/readyz")
        assert [cluster.api.get_status(index)["is_resumable"] for index in [1, 2]] == [False, True]
        errors = [cluster.run_command("resume", index).get("error") for index in [1, 2]]
        assert errors == ["conflict", None]
