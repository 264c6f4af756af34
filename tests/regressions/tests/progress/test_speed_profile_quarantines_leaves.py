"""A speed profile with coefficients of 5.4e6 is solved without a quarantined leaf."""

from pathlib import Path

from support.cpu_time import solve_within_cpu_limit

CPU_SECONDS = 12
DATA_DIRECTORY = Path(__file__).parent / "data" / "speed_profile_quarantines_leaves"


def test_speed_profile_quarantines_leaves(directory):
    path = DATA_DIRECTORY / "speed_profile.lp.gz"
    status, _ = solve_within_cpu_limit(directory, CPU_SECONDS, path, "--threads", 1)
    assert status["quarantined_leaf_count"] == 0
    assert status["status"] == "optimal"
