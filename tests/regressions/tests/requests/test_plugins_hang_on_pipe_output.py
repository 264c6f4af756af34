"""Y3, Y7: a PuLP solve returns if `violations` or `conflict` is a pipe, such as /dev/stdout."""

import os
import subprocess
import sys

import pytest

from support.base import SOURCE_DIRECTORY

TIMEOUT_SECONDS = 20
SCRIPT = """
import sys
import pulp
from shunter.pulp import Shunter

problem = pulp.LpProblem("week")
crew = pulp.LpVariable("crew", 0, 1, pulp.LpInteger)
problem += crew
problem += crew >= 2, "cover"
problem.solve(Shunter(msg=False, relax_rows="cover=10", violations=sys.argv[1]))
print("objective", problem.objective.value())
"""


def test_plugins_hang_on_pipe_output(directory, is_control):
    output_path = directory / "violations.txt" if is_control else "/dev/stderr"
    environment = {**os.environ, "PYTHONPATH": str(SOURCE_DIRECTORY / "clients/python/src")}
    command = [sys.executable, "-B", "-c", SCRIPT, output_path]
    try:
        process = subprocess.run(
            command, capture_output=True, text=True, env=environment, timeout=TIMEOUT_SECONDS
        )
    except subprocess.TimeoutExpired:
        pytest.fail(f"solve() with violations={output_path} did not return")
    assert "objective 1" in process.stdout, process.stderr
    assert "cover -1" in (output_path.read_text() if is_control else process.stderr)
