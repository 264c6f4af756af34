"""`replica check-stop` refuses a stop after which no majority runs and has free space."""

import signal

import pytest

from support.base import fill_disk, rerun_in_mount_namespace
from support.cluster import Cluster
from support.commands import require_success
from support.full_disks import mount_replica_disks
from support.models import SMALL_MODEL


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP])
def test_check_stop_allows_second_stop(directory, signal_number):
    with Cluster(directory) as cluster:
        first_id, second_id = {1, 2, 3} - {cluster.bootstrap_cluster()["leader_id"]}
        # With a running job, a replica answers for a moment after SIGTERM.
        cluster.submit_job(cluster.write_file("model.lp", SMALL_MODEL))
        require_success(cluster.run_command("replica", "check-stop", "--id", first_id))
        cluster.send_signal(first_id, signal_number)
        result = cluster.run_command("replica", "check-stop", "--id", second_id)
        assert result.get("error") == "conflict"
        assert cluster.run_command("replica", "check-stop", "--id", first_id)["exit_code"] == 0


def test_check_stop_ignores_full_disk(request, directory):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory) as cluster:
        mount_replica_disks(request, cluster, 32)
        cluster.bootstrap_cluster()
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        fill_disk(cluster.get_data_directory(3))
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()
        result = cluster.run_command("replica", "check-stop", "--id", 1)
        assert result.get("error") == "conflict"
        assert "full disks of replicas [3]" in result["message"]
        assert cluster.run_command("replica", "check-stop", "--id", 3)["exit_code"] == 0
