"""The search never ends on one infeasible equation of two unbounded integers and a bounded slack."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/infeasible_row_of_unbounded_integers_never_ends"
# noqa: E402


def test_infeasible_row_of_unbounded_integers_never_ends(directory):
    name = "control.lp" if IS_CONTROL else "hourly_offset.lp"
    assert_results(
        solve_cases(
            directory, [(name, INPUT_DIRECTORY / name, ["--time-limit", "10"], ["infeasible"])]
        )
    )
