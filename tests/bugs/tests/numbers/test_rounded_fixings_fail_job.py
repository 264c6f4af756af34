"""`--fix` of the first periods of an optimal plan, rounded to 6 to 9 decimals, ends the job as `failed`.

--control omits `--fix`.
"""

from pathlib import Path

import pytest

from support.solves import run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data" / "rounded_fixings_fail_job"


@pytest.mark.parametrize("name", ["network", "staffing", "reservoirs", "production"])
def test_rounded_fixings_fail_job(directory, is_control, name):
    options = [] if is_control else ["--fix", DATA_DIRECTORY / f"{name}.fix"]
    arguments = ["solve", DATA_DIRECTORY / f"{name}.lp", "--threads", 1, *options]
    job = run_shunter(directory, *arguments, timeout_seconds=600)
    assert job["status"] == "optimal", f"objective={job['objective']} bound={job['bound']}"
