"""The search never ends if only several rows together limit a difference of unbounded integers.

--control gives both integers an upper bound.
"""

import pytest

from support.solves import solve_model

# The rows imply 20 <= 60 (departure - arrival) <= 40, which no integers satisfy.
MODEL = """Minimize
 cost: departure + arrival
Subject To
 min_departure: 60 departure - handover >= 20
 max_departure: 60 departure - handover <= 30
 min_arrival: handover - 60 arrival >= 0
 max_arrival: handover - 60 arrival <= 10
Bounds
{bounds}General
 departure arrival
End
"""


@pytest.mark.xfail(
    reason="No column is added for a sum of unbounded integers that only several rows imply",
    strict=True,
    raises=AssertionError,
)
def test_integers_that_cancel_across_rows_never_end(directory, is_control):
    model_path = directory / "model.lp"
    bounds = " departure <= 100\n arrival <= 100\n" if is_control else ""
    model_path.write_text(MODEL.format(bounds=bounds))
    status = solve_model(directory, model_path, "--time-limit", 5)
    assert status["status"] == "infeasible", (
        f"expected infeasible; actual {status['status']} after {status.get('node_count')} nodes"
    )
