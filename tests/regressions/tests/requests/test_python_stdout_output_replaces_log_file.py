"""Python README: `conflict="/dev/stderr"` on a cluster replaces the file to which stderr is redirected.

--control solves locally, where the command line writes the conflict.
"""

import os
import subprocess
import sys
from pathlib import Path

import shunter

from support.up import UpCluster


def test_python_stdout_output_replaces_log_file(directory, is_control):
    model_path, log_path = directory / "model.lp", directory / "week.log"
    model_path.write_text("Minimize\n x\nSubject To\n low: x >= 2\n high: x <= 1\nEnd\n")
    log_path.write_text("earlier output\n")
    environment = {**os.environ, "PYTHONPATH": str(Path(shunter.__file__).parents[1])}
    with UpCluster(directory / "cluster", "--threads", 1), log_path.open("a") as log:
        cluster_file = None if is_control else str(directory / "cluster" / "cluster.toml")
        program = (
            f"import shunter, sys; shunter.solve({str(model_path)!r}, cluster={cluster_file!r},"
            " conflict='/dev/stderr'); print('later output', file=sys.stderr)"
        )
        subprocess.run([sys.executable, "-c", program], stderr=log, env=environment, check=True)
    assert {"earlier output", "low", "later output"} <= set(log_path.read_text().splitlines())
