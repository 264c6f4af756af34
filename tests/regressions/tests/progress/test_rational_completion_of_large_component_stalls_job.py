"""A solution's component of hundreds of columns is solved in rational arithmetic.

--control omits the start.
"""

import json
import os
import subprocess
from pathlib import Path

from support.base import get_binary

DATA_DIRECTORY = Path(__file__).parent / "data/rational_completion_of_large_component_stalls_job"


def solve_until_rational_completion(directory, model_name, *options):
    """Returns the status, or `None` at the first such solve, and the number of other completions."""
    command = [
        get_binary(),
        "solve",
        DATA_DIRECTORY / model_name,
        "--threads=1",
        "--time-limit=600",
        "--json",
        "--quiet",
        *options,
    ]
    levels = "shunter_search::completion=trace,shunter_search::pool::incumbent=trace"
    completion_count, pipe = 0, subprocess.PIPE
    environment = {**os.environ, "TMPDIR": str(directory), "SHUNTER_LOG": levels}
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True, env=environment) as process:
        try:
            for line in process.stderr:
                completion_count += "is_accepted=true" in line
                if "is_converged=false" in line:
                    return None, completion_count
            return json.load(process.stdout)["status"], completion_count
        finally:
            process.kill()


def test_rational_completion_of_large_component_stalls_job(directory, is_control):
    options = [] if is_control else ["--start", DATA_DIRECTORY / "goals.sol"]
    assert solve_until_rational_completion(directory, "goals.lp.gz", *options)[0] == "optimal"


def test_refinement_replaces_rational_completion(directory):
    status, completion_count = solve_until_rational_completion(directory, "goals_with_total.lp.gz")
    assert status == "optimal"
    assert completion_count > 0


def test_strict_row_stalls_large_component(directory):
    assert solve_until_rational_completion(directory, "maintenance.lp.gz")[0] == "optimal"
