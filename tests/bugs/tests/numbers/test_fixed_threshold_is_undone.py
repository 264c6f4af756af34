"""`--fix limit=0.150001` gives the optimum of the same value in the model's bounds."""

import pytest

from support.solves import solve_model

MODEL = """\
Minimize
 100 open + share
Subject To
 above: share - limit >= 0
 capacity: share - open <= 0.15
Bounds
 limit {bound}
Binaries
 open
End
"""


def test_fixed_threshold_is_undone(directory, is_control):
    model_path, fix_path = directory / "model.lp", directory / "fix.sol"
    model_path.write_text(MODEL.format(bound="= 0.150001" if is_control else "<= 1"))
    fix_path.write_text("limit 0.150001\n")
    job = solve_model(directory, model_path, *([] if is_control else ["--fix", fix_path]))
    assert job["objective"] == pytest.approx(100.15, abs=1e-3)
