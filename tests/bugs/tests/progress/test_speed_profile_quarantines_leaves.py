"""The search of a speed profile quarantines leaves, which limit its bound."""

from pathlib import Path

import pytest

from support.cpu_time import solve_within_cpu_limit

CPU_SECONDS = 12
DATA_DIRECTORY = Path(__file__).parent / "data" / "speed_profile_quarantines_leaves"


@pytest.mark.xfail(reason="Leaves can be neither solved nor split", strict=False)
def test_speed_profile_quarantines_leaves(directory):
    path = DATA_DIRECTORY / "speed_profile.lp.gz"
    status, _ = solve_within_cpu_limit(directory, CPU_SECONDS, path, "--threads", 1)
    assert status["quarantined_leaf_count"] == 0
