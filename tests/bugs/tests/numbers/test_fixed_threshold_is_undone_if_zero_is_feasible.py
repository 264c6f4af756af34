"""A partial `--fix limit=0.150001` loses its strict inequality if the point with all other variables at 0 is feasible.

--control states the same value in the model's bounds.
"""

import pytest

from support.solves import solve_model

# `premium` needs `share >= limit`, and a `share` above 0.15 needs `open`.
MODEL = """\
Maximize
 1000 premium - 100 open - share
Subject To
 above: share - limit - premium >= -1
 capacity: share - open <= 0.15
Bounds
 limit {bound}
Binaries
 open premium
End
"""


def test_fixed_threshold_is_undone_if_zero_is_feasible(directory, is_control):
    model_path, fix_path = directory / "model.lp", directory / "fix.sol"
    model_path.write_text(MODEL.format(bound="= 0.150001" if is_control else "<= 1"))
    fix_path.write_text("limit 0.150001\n")
    job = solve_model(directory, model_path, *([] if is_control else ["--fix", fix_path]))
    assert job["objective"] == pytest.approx(899.85, abs=1e-3)
