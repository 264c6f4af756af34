"""A Markov maintenance model with probabilities of 9 digits ends as `failed`, without any option.

--control uses the same probabilities with all digits.
"""

from pathlib import Path

from support.solves import run_shunter

DATA_DIRECTORY = Path(__file__).parent / "data" / "rounded_probabilities_fail_maintenance_job"


def test_rounded_probabilities_fail_maintenance_job(directory, is_control):
    model_path = DATA_DIRECTORY / ("unrounded.lp" if is_control else "maintenance.lp")
    job = run_shunter(directory, "solve", model_path, "--threads", 1, timeout_seconds=600)
    assert job["status"] == "optimal", f"objective={job['objective']} bound={job['bound']}"
