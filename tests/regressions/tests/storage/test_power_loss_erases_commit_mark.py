"""A client syncs a commit mark and its directory before it removes the previous mark."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import shunter

from support.base import get_binary, require_programs
from support.cluster import Cluster

LIST_JOBS = "import sys, shunter; shunter.Client(sys.argv[1]).list_jobs()"


@pytest.mark.parametrize("client", ["cli", "python"])
def test_power_loss_erases_commit_mark(directory, client):
    require_programs("strace")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.submit_job(1, "first")
        cluster.list_jobs()
        cluster.api.submit_job(1, "second")
        trace = directory / "trace"
        command = ["strace", "-f", "-qq", "-y", "-o", trace, "-e", "trace=/fsync|rename|unlink"]
        if client == "cli":
            command += [get_binary(), "jobs", "--cluster"]
        else:
            command += [sys.executable, "-B", "-c", LIST_JOBS]
        source = str(Path(shunter.__file__).parents[1])
        environment = os.environ | {"PYTHONPATH": source}
        subprocess.run([*command, cluster.config_path], env=environment, check=True, timeout=120)
    calls = re.findall(r"(fsync|rename|unlink)\w*\(.*commit-marks(?!.*ENOENT)", trace.read_text())
    assert calls == ["fsync", "rename", "fsync", "unlink"]
