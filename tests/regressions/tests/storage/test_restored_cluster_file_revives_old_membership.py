"""After a growth from 1 to 3, replica 1 returns alone with its earlier disk and `cluster.toml`.

With --control, it returns with the earlier disk and the current `cluster.toml`.
"""

import shutil
import signal

from support.base import describe_result, require, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.rollbacks import assert_paused_until_override


def test_restored_cluster_file_revives_old_membership(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.stop_node(1)
        shutil.copytree(cluster.get_data_directory(1), directory / "old-disk")
        old_config_text = cluster.config_path.read_text()
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        for replica_id in (2, 3):
            address = cluster.get_address(replica_id)
            cluster.start_coordinator(replica_id, "--advertise", address)
            require_success(
                cluster.run_command("replica", "add", "--id", replica_id, "--address", address)
            )
        cluster.start_worker()
        cluster.solve_named_job("acknowledged", 101)
        expected = cluster.list_jobs()
        require("acknowledged" in str(expected), f"the job is not listed: {expected}")

        for name in list(cluster.processes):
            cluster.stop_node(name, signal.SIGKILL)
        cluster.erase_disk(1)
        shutil.copytree(directory / "old-disk", cluster.get_data_directory(1))
        if not is_control:
            cluster.config_path.write_text(old_config_text)
        cluster.start_coordinator(1)
        wait_until(lambda: cluster.api.fetch_path(1, "/healthz")[0], 15, "a reply of replica 1")
        wait_until(lambda: cluster.api.fetch_path(1, "/readyz")[0] == 200, 5)
        jobs = cluster.list_jobs()
        assert jobs in (expected, "no_quorum"), describe_result(f"{expected} or no_quorum", jobs)
        assert (jobs == expected) == is_control
        if not is_control:
            assert_paused_until_override(cluster)
