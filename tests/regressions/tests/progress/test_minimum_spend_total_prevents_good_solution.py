"""B3: a large model whose cost total has an active lower bound gets no good solution.

--control removes that bound.
"""

from pathlib import Path

from support.cpu_time import solve_within_cpu_limit

CPU_SECONDS = 60
DATA_DIRECTORY = Path(__file__).parent / "data" / "minimum_spend_total_prevents_good_solution"


def test_minimum_spend_total_prevents_good_solution(directory, is_control):
    path = DATA_DIRECTORY / ("control.lp.gz" if is_control else "assignment.lp.gz")
    status, _ = solve_within_cpu_limit(directory, CPU_SECONDS, path, "--threads", 1, "--gap", 0.01)
    assert status["status"] in ("optimal", "gap_limit"), f"objective={status['objective']}"
