"""`--count` includes a value that `check` refuses, if a fixed column shifts a side to over 15 digits.

--control excludes that value by the upper bound of `x`.
"""

from fractions import Fraction

import pytest

from support.solves import solve_model


@pytest.mark.parametrize(
    ("x_coefficient", "y_coefficient", "y_value", "side", "x_lower"),
    [
        ("95.1", "79.9", 1916314319661, 797886485859276, 10**13),
        ("1.00001", "0.00001", 1, 100001000002, 10**11),
    ],
)
def test_count_includes_value_beyond_shifted_side(
    directory, is_control, x_coefficient, y_coefficient, y_value, side, x_lower
):
    x_upper = x_lower + (1 if is_control else 3)
    expected = sum(
        Fraction(x_coefficient) * x - Fraction(y_coefficient) * y_value <= side
        for x in range(x_lower, x_upper + 1)
    )
    model_path = directory / "model.lp"
    model_path.write_text(
        f"Minimize\n x\nSubject To\n {x_coefficient} x - {y_coefficient} y <= {side}\n"
        f"Bounds\n {x_lower} <= x <= {x_upper}\n y = {y_value}\nGenerals\n x y\nEnd\n"
    )
    job = solve_model(directory, model_path, "--count")
    assert (job["status"], job["solution_count"]) == ("counted", expected)
