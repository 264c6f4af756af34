"""`--cutoff` excludes a point at the cutoff if the objective constant has over 15 digits.

With --control, the constant has 15 digits.
"""

from support.base import describe_result
from support.solves import solve_model

MODEL = """Minimize
 cost: 3008151087 x + y - 3008151087300.{decimals}
Subject To
 demand: x + y >= 1001
Bounds
 1000 <= x <= 1001
 y <= 3
General
 x y
End
"""


def test_cutoff_excludes_tie_with_long_constant(directory, is_control):
    model_path, decimals = directory / "model.lp", "67" if is_control else "667"
    model_path.write_text(MODEL.format(decimals=decimals))
    status = solve_model(directory, model_path, f"--cutoff=-299.{decimals}")["status"]
    assert status == "optimal", describe_result("optimal", status)
