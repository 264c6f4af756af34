"""Runs a cluster as `nobody`, so that a test can run an operator's command as root."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.base import get_binary, require_programs
from support.cluster import Cluster

SERVICE_USER_ID = 65534
SERVICE_USER_PREFIX = [
    "setpriv",
    f"--reuid={SERVICE_USER_ID}",
    f"--regid={SERVICE_USER_ID}",
    "--clear-groups",
]


@contextlib.contextmanager
def run_service_cluster():
    """Yields a bootstrapped cluster. The service user cannot reach pytest's own directories."""
    require_programs("setpriv")
    if os.geteuid() != 0:
        pytest.skip("needs root, to run the coordinators as another user")
    with tempfile.TemporaryDirectory() as path:
        binary = shutil.copy(get_binary(), Path(path) / "shunter")
        with Cluster(path, binary=binary) as cluster:
            subprocess.run(
                ["chown", "-R", f"{SERVICE_USER_ID}:{SERVICE_USER_ID}", path], check=True
            )
            for replica_id in cluster.replica_ids:
                cluster.start_coordinator(replica_id, prefix=SERVICE_USER_PREFIX)
            cluster.try_command("bootstrap")
            yield cluster
