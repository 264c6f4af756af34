"""`--fix` of a job's own solution takes seconds or never ends, if its values are large.

--control omits `--fix`.
"""

import json
import os
import subprocess
from pathlib import Path

from support.base import get_binary

DATA_DIRECTORY = Path(__file__).parent / "data/fix_of_own_large_solution_stalls"


def solve_with_fixings(directory, name, is_control):
    """Returns the job, and the log of its completions."""
    command = [get_binary(), "solve", DATA_DIRECTORY / f"{name}.lp.gz", "--threads=1"]
    command += [] if is_control else ["--fix", DATA_DIRECTORY / f"{name}.fix"]
    levels = "shunter_search::completion=trace"
    environment = {**os.environ, "TMPDIR": str(directory), "SHUNTER_LOG": levels}
    process = subprocess.run(
        [*command, "--json", "--quiet"],
        capture_output=True,
        text=True,
        timeout=600,
        env=environment,
    )
    return json.loads(process.stdout), process.stderr


def test_root_lp_closes_job_with_large_fixings(directory, is_control):
    job, _ = solve_with_fixings(directory, "open_root", is_control)
    assert (job["status"], job["node_count"]) == ("optimal", 0)


def test_large_fixings_need_no_rational_proof(directory, is_control):
    job, log = solve_with_fixings(directory, "infeasible_residual", is_control)
    assert job["status"] == "optimal"
    assert is_control or "is_converged=true" in log
    assert "is_converged=false" not in log
