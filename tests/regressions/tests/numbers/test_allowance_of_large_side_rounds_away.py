"""docs/user/guarantees.md, Tolerances: a row with a rounded side has an allowance of 4.99e-7.

The row `budget` needs 2.7e-7. With --control, its side is 1e-6 larger.
"""

import pytest

from support.commands import run_shunter

MODEL = """Minimize
 cost: 129.9 a + 119.8 b
Subject To
 blend: 6 a + 1.6 b = 30630946.4
 demand: 4.4 b >= 20141768.2
 budget: 686.7 a + 502.7 b <= {side}
End
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The side is stored in binary64")
def test_allowance_of_large_side_rounds_away(directory, is_control):
    path = directory / "model.lp"
    path.write_text(MODEL.format(side="4968645061.242728" if is_control else "4968645061.242727"))
    job = run_shunter("solve", path, "--threads", 1, "--data-dir", directory / "data")
    assert job["status"] == "optimal"
