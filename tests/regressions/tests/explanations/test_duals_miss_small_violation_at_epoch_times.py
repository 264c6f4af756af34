"""A violated relaxed row has its penalty as its dual, also with times in epoch milliseconds.

With --control, the times count from 0.
"""

import pytest

from support.duals import read_duals, solve_text

MODEL = """\
Minimize
 -4 run
Subject To
 turn: departure - arrival - 16 run >= {margin}
Bounds
 arrival >= {origin}
 departure <= {latest_departure}
Binaries
 run
End
"""


@pytest.mark.parametrize(("epoch", "margin"), [(1_700_000_000_000, 0.01), (1_700_000_000, 0.00001)])
def test_duals_miss_small_violation_at_epoch_times(directory, is_control, epoch, margin):
    origin = 0 if is_control else epoch
    text = MODEL.format(origin=origin, latest_departure=origin + 16, margin=margin)
    solve_text(directory, text, "--relax-rows", "turn=300")
    objective, duals, _ = read_duals(directory)
    assert (objective, duals.get("turn", 0)) == pytest.approx((300 * margin - 4, 300))
