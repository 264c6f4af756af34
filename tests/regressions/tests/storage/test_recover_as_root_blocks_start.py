"""O7, R9: after `sudo shunter recover --force` or `--restore`, the replica cannot start.

Needs root, to run the coordinators as `nobody`. With --control, `recover` also runs as `nobody`.
"""

import subprocess

import pytest

from support.base import describe_result, wait_until
from support.service_user import SERVICE_USER_PREFIX, run_service_cluster


@pytest.mark.usefixtures("directory")
@pytest.mark.parametrize("option", ["--force", "--restore"])
def test_recover_as_root_blocks_start(is_control, option):
    with run_service_cluster() as cluster:
        kept_id = cluster.wait_until_healthy()["leader_id"]
        cluster.start_worker()
        cluster.solve_named_job("acknowledged", 101)
        expected = cluster.list_jobs()
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
            if replica_id != kept_id:
                cluster.erase_disk(replica_id)

        command = [
            cluster.binary,
            "recover",
            "--data-dir",
            cluster.get_data_directory(kept_id),
            option,
        ]
        subprocess.run([*(SERVICE_USER_PREFIX if is_control else []), *command], check=True)
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id, prefix=SERVICE_USER_PREFIX)

        def restart_and_check_readiness():
            # The systemd unit has Restart=always.
            for replica_id in cluster.list_exited_replicas():
                cluster.start_coordinator(replica_id, prefix=SERVICE_USER_PREFIX)
            return cluster.api.fetch_path(kept_id, "/readyz")[0] == 200

        wait_until(restart_and_check_readiness, 10, interval_seconds=2)
        actual = cluster.list_jobs()
        print(cluster.get_log_path(kept_id).read_text()[-600:])
        assert actual == expected, describe_result(expected, actual)
