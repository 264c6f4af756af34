"""A lot sizing model of 12 rows with `pieces = 12000 hours` keeps its bound 1.6e-3 below the optimum.

--control makes the pieces and stocks continuous.
"""

import pytest

from support.solves import solve_model

MODEL = """\
Minimize
 cost: 159.32 hours1 + 104.26 setup1 + 159.32 hours2 + 104.26 setup2 + 159.32 hours3 + 104.26 setup3
  + 171.22 overtime1 + 135.66 overtime2 + 262.94 overtime3
Subject To
 pieces1 - 12000 hours1 = 0
 hours1 - 24 setup1 <= 0
 pieces1 - stock1 = 209433
 pieces2 - 12000 hours2 = 0
 hours2 - 24 setup2 <= 0
 stock1 + pieces2 - stock2 = 66764
 pieces3 - 12000 hours3 = 0
 hours3 - 24 setup3 <= 0
 stock2 + pieces3 - stock3 = 177395
 hours1 + 0.5 setup1 - overtime1 <= 16
 hours2 + 0.5 setup2 - overtime2 <= 16
 hours3 + 0.5 setup3 - overtime3 <= 16
Bounds
{bounds}
Binaries
 setup1 setup2 setup3
{generals}
End
"""
UPPER_BOUNDS = {"hours": 24, "stock": 240000, "overtime": 8}
GENERALS = "Generals\n pieces1 stock1 pieces2 stock2 pieces3 stock3"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The bound stalls")
def test_lot_sizing_with_large_rate_stalls(directory, is_control):
    bounds = "\n".join(
        f" {name}{period} <= {upper}"
        for name, upper in UPPER_BOUNDS.items()
        for period in (1, 2, 3)
    )
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format(bounds=bounds, generals="" if is_control else GENERALS))
    status = solve_model(directory, model_path, "--time-limit", 5)
    assert status["status"] == "optimal" and status["node_count"] < 10_000, (
        f"expected optimal within 10,000 nodes; actual {status['status']}, node_count={status['node_count']}"
    )
