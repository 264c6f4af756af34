"""The bound passes an exactly feasible point if the optimum has values near 1e11 that cancel.

--control uses a coefficient for which these values are near 1e3.
"""

from fractions import Fraction

from support.base import require
from support.solves import solve_model

MODEL = """\
Minimize
 cost: - 2.5 u + 2.5 v + 2 z
Subject To
 first: 3 u - 3 v + 4 z <= 16
 second: - 1.4 u + 1.4 v - 4 z <= 49
 third: 21 u - {coefficient} v + z <= 17
Bounds
 z <= 2
 u free
 v free
Generals
 z
End
"""


def test_rounded_exact_optimum_closes_leaf(directory, is_control):
    coefficient = "21.1" if is_control else "21.000000001"
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format(coefficient=coefficient))
    u, v = Fraction("100000000005.3333333"), Fraction("100000000000")
    is_feasible = 0 <= 3 * (u - v) <= 16 and 21 * u - Fraction(coefficient) * v <= 17
    require(is_feasible, "the witness is infeasible")

    job = solve_model(directory, model_path)

    assert job["bound"] <= float(Fraction("2.5") * (v - u))


def test_postsolved_cancelling_values_pass_the_optimum(directory):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.replace("21 u - {coefficient} v + z <= 17", "v + z >= 1e11"))
    assert solve_model(directory, model_path)["bound"] <= -40 / 3
