"""`--relax-rows` charges for the last digit of 33.3333333333, so no bound reaches the incumbent."""

import pytest

from support.solves import solve_model

MODEL = """Minimize
 obj: 33.3333333333 x1 - x2 + 41.6733308296 x4 - x5
Subject To
 d0: 33.3333333333 x1 - x2 - x0 = 300
 d1: 33.3333333333 x4 - x5 - x3 + x0 = 80
General
 x1 x2 x4 x5
End
"""


@pytest.mark.parametrize("pattern", ["d*", "d*=1e7", "d1=1e10"])
def test_penalty_on_data_noise_stalls_job(directory, pattern):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    job = solve_model(directory, model_path, "--relax-rows", pattern, "--time-limit", 30)
    assert job["status"] == "optimal"
    assert job["objective"] == pytest.approx(380, abs=1e-6)
    assert job["plan"]["violated_row_count"] == 0
