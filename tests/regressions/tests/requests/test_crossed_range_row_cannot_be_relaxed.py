"""A range row whose minimum exceeds its maximum stays infeasible when it is relaxed."""

import pytest

from support.solves import solve_model


@pytest.mark.parametrize("declarations", ["", "General\n crews\n"])
@pytest.mark.parametrize(
    ("cost", "bounds", "expected"),
    [(1, ">= 0", 23), (-1, ">= 0", 15), (1, "<= 2", 32), (1, ">= 6", 36)],
)
def test_crossed_range_row_cannot_be_relaxed(directory, declarations, cost, bounds, expected):
    model_path = directory / "model.lp"
    model_path.write_text(
        f"Minimize\n {cost} crews\nSubject To\n staff: 5 <= crews <= 3\n"
        f"Bounds\n crews {bounds}\n{declarations}End\n"
    )
    result = solve_model(directory, model_path, "--relax-rows", "staff*=10")
    assert (result["status"], result["objective"]) == ("optimal", pytest.approx(expected))
