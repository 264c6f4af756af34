"""J26, J45: `up` on a copy of a running cluster's directory announces the original as its cluster.

A large blob delays the coordinators of the copy, which check it before they fail to listen.
With --control, the original is stopped.
"""

import contextlib
import json
import shutil
import subprocess

from support.base import get_binary
from support.commands import require_success, run_shunter
from support.up import UpCluster

OPTIONS = ["--workers", "0"]


def run_up(data_directory):
    """Returns the object that `up` prints."""
    command = [get_binary(), "--json", "up", "--data-dir", data_directory, *OPTIONS]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        line = process.stdout.readline()
        process.terminate()
    return json.loads(line)


def test_up_announces_nodes_that_exit(directory, is_control):
    original, model = directory / "original", directory / "rail.mps"
    require_success(run_shunter("generate", "rail", "--variables", 50000, "--output", model))
    with UpCluster(original, *OPTIONS) as cluster:
        require_success(cluster.run_command("submit", model))
    (original / "processes.json").unlink(missing_ok=True)
    copy = shutil.copytree(original, directory / "copy", symlinks=True)
    with contextlib.nullcontext() if is_control else UpCluster(original, *OPTIONS):
        for _ in range(1 if is_control else 10):
            assert ("error" in run_up(copy)) != is_control
