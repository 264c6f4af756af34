"""A job's own solution can be fixed again, also if no allowance covers its rounding error.

With --control, each model has numbers for which one does.
"""

import pytest

from support.base import require
from support.solves import solve_model

# The optimum 120000.0005999999976 is written with four places.
SHORT_VALUE = """\
Maximize
 value: milliseconds - 1e7 rest_minutes
Subject To
 limit: {} milliseconds + rest_minutes <= 2
"""
# No binary64 number lies 0.0001 after an epoch time in milliseconds.
EPOCH_MARGIN = """\
Minimize
 cost: 1e6 delay
Subject To
 release: start = {}
 order: finish - start + delay >= 16.0001
 duration: finish - start + 1e6 delay <= 16.0001
"""
# The rounding error of the quotient exceeds the largest allowance.
LARGE_EQUATION = """\
Maximize
 value: instalment - 1e6 fee
Subject To
 total: 3 instalment + fee = {}
"""
# The tolerance leaves no allowance for a rounding error.
SMALL_QUOTIENT = """\
Maximize
 value: amount - 100 overtime
Subject To
 capacity: {} amount + overtime <= 2
"""
VIOLATED_ROW = " soft: crew >= 3\nBounds\n crew <= 1\n"


@pytest.mark.parametrize("has_violated_row", [False, True])
@pytest.mark.parametrize(
    ("text", "number", "control_number", "options"),
    [
        (SHORT_VALUE, 1 / 60_000, 1 / 600, []),
        (EPOCH_MARGIN, 1_700_000_000_000, 1_700, []),
        (LARGE_EQUATION, 1_000_000_000_000, 1_000, []),
        (SMALL_QUOTIENT, 7, 1, ["--feasibility-tolerance=1e-6"]),
    ],
    ids=["short_value", "epoch_margin", "large_equation", "tolerance"],
)
def test_own_solution_with_short_value_cannot_be_fixed(
    directory, is_control, text, number, control_number, options, has_violated_row
):
    model_path, solution_path = directory / "model.lp", directory / "own.sol"
    text = text.format(control_number if is_control else number)
    model_path.write_text(text + VIOLATED_ROW * has_violated_row + "End\n")
    options = [*options, "--solution", solution_path, *["--relax-rows=soft=10"] * has_violated_row]
    job = solve_model(directory, model_path, *options)
    require(job["status"] == "optimal", job)
    # The second round fixes the solution file of the first.
    for _ in range(2):
        fix_path = solution_path.rename(directory / "fix.sol")
        fixed_job = solve_model(directory, model_path, *options, "--fix", fix_path)
        assert fixed_job["status"] == "optimal", fixed_job["detail"]
        assert fixed_job["objective"] == pytest.approx(job["objective"], rel=1e-15, abs=1e-6)


def test_fixable_solution_omits_zeros(directory):
    model_path, solution_path = directory / "model.lp", directory / "own.sol"
    model_path.write_text(SMALL_QUOTIENT.format(7) + "End\n")
    solve_model(directory, model_path, "--solution", solution_path)
    assert solution_path.read_text().split()[::2] == ["=obj=", "amount"]
