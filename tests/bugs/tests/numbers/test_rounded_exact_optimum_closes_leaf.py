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

FORCING_MODEL = """\
min
-54.8 u + 54.8 v + 2 z
st
60 u - 60 v + 4 z <= 8.92
-1.4 u + 1.4 v - 4 z <= 49
v + z >= 90000000000
bounds
z<=2
u free
v free
general
z
end
"""

FRACTION_MODEL = """\
min
49 x + 2 w
st
49 x - z - 2 y = 0
5 z + 11 y + 3 w >= 85
3 x + 2 z - y - w <= 27
general
z y w
end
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


def test_row_forces_cancelling_values(directory):
    model_path = directory / "model.lp"
    model_path.write_text(FORCING_MODEL)
    job = solve_model(directory, model_path, "--time-limit", 30)
    assert job["status"] == "optimal"
    assert job["bound"] <= -54.8 * 8.92 / 60


def test_rounded_objective_reaches_proven_bound(directory):
    model_path = directory / "model.lp"
    model_path.write_text(FRACTION_MODEL)
    assert solve_model(directory, model_path)["bound"] == 16
