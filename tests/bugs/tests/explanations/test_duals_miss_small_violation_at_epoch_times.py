"""A violated relaxed row has its penalty as its dual, also with times in epoch milliseconds.

With --control, the times count from 0.
"""

import pytest

from support.duals import read_duals, solve_text

MODEL = """\
Minimize
 -4 run
Subject To
 turn: departure - arrival - 16 run >= 0.01
Bounds
 arrival >= {origin}
 departure <= {latest_departure}
Binaries
 run
End
"""


@pytest.mark.xfail(
    reason="The simplex method of duals has a tolerance relative to the times",
    raises=AssertionError,
    strict=True,
)
def test_duals_miss_small_violation_at_epoch_times(directory, is_control):
    origin = 0 if is_control else 1_700_000_000_000
    text = MODEL.format(origin=origin, latest_departure=origin + 16)
    solve_text(directory, text, "--relax-rows", "turn=300")
    objective, duals, _ = read_duals(directory)
    assert (objective, duals.get("turn", 0)) == pytest.approx((-1, 300))
