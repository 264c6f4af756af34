"""O7, R9: after `sudo shunter recover --force` or `--restore`, the replica cannot start.

Needs root, to run the coordinators as `nobody`. With --control, `recover` also runs as `nobody`.
"""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.base import describe_result, get_binary, require_programs, wait_until
from support.cluster import Cluster

SERVICE_USER_ID = 65534
SERVICE_USER_PREFIX = [
    "setpriv",
    f"--reuid={SERVICE_USER_ID}",
    f"--regid={SERVICE_USER_ID}",
    "--clear-groups",
]


@pytest.fixture
def service_directory(directory):
    """A directory that the service user can reach. The parents of `directory` have mode 0700."""
    with tempfile.TemporaryDirectory() as path:
        yield Path(path)


@pytest.mark.parametrize("option", ["--force", "--restore"])
def test_recover_as_root_blocks_start(service_directory, is_control, option):
    require_programs("setpriv")
    if os.geteuid() != 0:
        pytest.skip("needs root, to run the coordinators as another user")
    binary = shutil.copy(get_binary(), service_directory / "shunter")
    with Cluster(service_directory, binary=binary) as cluster:
        owner = f"{SERVICE_USER_ID}:{SERVICE_USER_ID}"
        subprocess.run(["chown", "-R", owner, service_directory], check=True)
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id, prefix=SERVICE_USER_PREFIX)
        cluster.try_command("bootstrap")
        kept_id = cluster.wait_until_healthy()["leader_id"]
        cluster.start_worker()
        cluster.solve_named_job("acknowledged", 101)
        expected = cluster.list_jobs()
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
            if replica_id != kept_id:
                cluster.erase_disk(replica_id)

        command = [binary, "recover", "--data-dir", cluster.get_data_directory(kept_id), option]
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
