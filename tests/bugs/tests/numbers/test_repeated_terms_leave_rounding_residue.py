"""Repeated LP terms that cancel in decimal leave a coefficient of 1e-16, which changes the answer."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import REFUSED, assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/repeated_terms_leave_rounding_residue"
# noqa: E402

# Each input file with its accepted outcomes.
TRIGGER_CASES = [
    ("row.lp", [1, REFUSED]),
    ("objective.lp", [1, REFUSED]),
]
CONTROL_CASES = [
    ("control_row.lp", [1]),
    ("control_objective.lp", [1]),
]


def test_repeated_terms_leave_rounding_residue(directory):
    assert_results(
        solve_cases(
            directory,
            [
                (name, INPUT_DIRECTORY / name, [], accepted)
                for name, accepted in (CONTROL_CASES if IS_CONTROL else TRIGGER_CASES)
            ],
        )
    )
