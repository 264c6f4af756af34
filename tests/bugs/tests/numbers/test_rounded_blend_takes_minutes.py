"""A blend with 63 variables, whose rows are dependent up to their rounding to 8 decimal places."""

from pathlib import Path

import pytest

from support.solves import solve_model

MODEL_PATH = Path(__file__).parent / "data" / "rounded_blend_takes_minutes" / "model.lp"
# The best known values of x54 to x62.
INTEGER_VALUES = [9, 1, 1, 7, 4, 1, 1, 4, 1]


@pytest.mark.xfail(reason="Many leaves need rational arithmetic", strict=False)
def test_rounded_blend_takes_minutes(directory):
    job = solve_model(directory, MODEL_PATH, "--time-limit", 10, thread_count=2)
    assert job["status"] == "optimal"


@pytest.mark.xfail(reason="Solutions keep different gains from the tolerance", strict=False)
def test_fixed_integers_change_optimum_of_rounded_blend(directory):
    def solve_with_width(width):
        bounds = "".join(
            f" {value} <= x{index} <= {value + width}\n"
            for index, value in enumerate(INTEGER_VALUES, 54)
        )
        model_path = directory / "model.lp"
        model_path.write_text(MODEL_PATH.read_text().replace("Bounds\n", f"Bounds\n{bounds}"))
        return solve_model(directory, model_path, "--time-limit", 30)["objective"]

    assert solve_with_width(0) == pytest.approx(solve_with_width(1), rel=1e-5)
