"""O4, O20: the user that runs the nodes can still read the `cluster.toml` that root has rewritten."""

import os
import subprocess

from support.base import describe_result, get_binary, require, skip_test
from support.cluster import Cluster

NODE_USER_ID = 65534


def test_node_user_reads_rewritten_file(directory, is_control):
    if os.geteuid() != 0:
        skip_test("needs the permission to change the owner of a file")
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        # docs/operations/operations.md: readable only by the user that runs the nodes.
        os.chown(cluster.config_path, NODE_USER_ID, NODE_USER_ID)
        cluster.config_path.chmod(0o600)
        cluster.config_path.parent.chmod(0o755)
        address = cluster.get_address(4)
        cluster.start_coordinator(4, "--advertise", address)
        command = [get_binary(), "replica", "add", "--id", "4", "--address", address]
        process = subprocess.run(
            [*command, "--cluster", cluster.config_path],
            umask=0o022 if is_control else 0o027,
            capture_output=True,
            text=True,
        )
        require(process.returncode == 0, process.stderr)
    # The relative path avoids the parents of `directory`, which only root may enter.
    reader = subprocess.run(
        ["cat", cluster.config_path.name],
        cwd=cluster.config_path.parent,
        user=NODE_USER_ID,
        group=NODE_USER_ID,
        extra_groups=[],
        capture_output=True,
        text=True,
    )
    assert address in reader.stdout, describe_result("the new member", reader.stderr)
