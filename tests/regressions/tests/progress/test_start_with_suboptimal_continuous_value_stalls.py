"""A start with optimal integer values ends the job, whatever its continuous values.

With --control, those are optimal too.
"""

import pytest

from support.cpu_time import solve_within_cpu_limit
from support.level_jobs import MarketSplit, write_plan
from support.models import write_lp


@pytest.mark.parametrize("hours, thread_count", [(2.00001, 1), (2.5, 1), (2.5, 4)])
def test_start_with_suboptimal_continuous_value_stalls(directory, is_control, hours, thread_count):
    split, model_path = MarketSplit("demand", 8, seed=1), directory / "model.lp"
    rows = [*split.format_rows(lambda *_: ""), "minimum: hours >= 2"]
    write_lp(model_path, ["hours"], rows, split.names)
    start = split.point | {"hours": 2 if is_control else hours}
    options = ["--threads", thread_count, "--start", write_plan(directory / "start.sol", start)]
    job, _ = solve_within_cpu_limit(directory, 25, model_path, *options)
    assert job["status"] == "optimal", job
    assert job["objective"] == pytest.approx(2, abs=1e-6)
