"""A value that is fixed at 0.5 stays exact, although a connected variable is fixed at 1/3."""

import pytest

from support.solves import solve_model

# With `used` equal to `quota`, `flow` is 0, so the depot must open.
MODEL = """\
Minimize
 100 open + flow + 2 other
Subject To
 demand: flow + other >= 1
 link: flow - 1000000 share <= 0
 rest: share + used - quota <= 0
 depot: other - 10 open <= 0
 blend: flow + other - mix >= 0
Bounds
 quota <= 1
 used <= 1
Binaries
 open
End
"""


@pytest.mark.parametrize("long_value", [0.123457, 1 / 3])
def test_short_fixing_is_amplified(directory, is_control, long_value):
    model_path, fix_path = directory / "model.lp", directory / "fix.sol"
    model_path.write_text(MODEL)
    fix_path.write_text(f"quota 0.5\nused 0.5\nmix {0.125 if is_control else long_value!r}\n")
    job = solve_model(directory, model_path, "--fix", fix_path)
    assert job["objective"] == pytest.approx(102)
