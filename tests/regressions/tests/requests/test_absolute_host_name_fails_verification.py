"""docs/operations/security.md: the server certificate covers the host name, and verifies with `ca.pem`.

The address has an absolute DNS name, which ends in a period. With --control, it has no final period.
"""

import subprocess

import shunter

from support.base import rerun_in_mount_namespace
from support.cluster import Cluster


def test_absolute_host_name_fails_verification(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    host = "coordinator.example" if is_control else "coordinator.example."
    (directory / "hosts").write_text(f"127.0.0.1 localhost {host}\n")
    subprocess.run(["mount", "--bind", directory / "hosts", "/etc/hosts"], check=True)

    class NamedCluster(Cluster):
        def get_address(self, replica_id):
            return f"{host}:{self.ports[replica_id]}"

    with NamedCluster(directory, replica_count=1) as cluster:
        cluster.start_coordinator(1)
        result = cluster.run_command("bootstrap")
        assert "error" not in result, result
        assert shunter.Client(cluster.config_path).list_jobs() == []
