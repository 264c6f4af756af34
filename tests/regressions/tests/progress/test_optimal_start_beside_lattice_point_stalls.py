"""A start with optimal integer values ends the job, also 1e-6 above a point of the objective's lattice.

With --control, `--feasibility-tolerance` is 1e-7, which moves that point by only as much.
"""

import pytest

from support.cpu_time import solve_within_cpu_limit
from support.level_jobs import MarketSplit, write_plan
from support.models import write_lp


def test_optimal_start_beside_lattice_point_stalls(directory, is_control):
    split, model_path = MarketSplit("demand", 8, seed=1), directory / "model.lp"
    rows = [*split.format_rows(lambda *_: ""), "minimum: hours >= 2"]
    write_lp(model_path, ["hours"], rows, split.names)
    start_path = write_plan(directory / "start.sol", split.point | {"hours": 2})
    tolerance = 1e-7 if is_control else 1e-6
    options = ["--threads", 1, "--start", start_path, "--feasibility-tolerance", tolerance]
    job, _ = solve_within_cpu_limit(directory, 10, model_path, *options)
    assert job["status"] == "optimal", job
    assert job["objective"] == pytest.approx(2, abs=2e-6)
