"""A valid CSV file is refused because of the text in its remarks column."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import REFUSED, assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/csv_with_remarks_refused"
# noqa: E402

# Each input file with its accepted outcomes.
TRIGGER_CASES = [
    ("semicolon_in_remark.csv", [6000]),
    ("with_objective.csv", [6000, REFUSED]),
]
CONTROL_CASES = [
    ("control.csv", [6000]),
]


def test_csv_with_remarks_refused(directory):
    assert_results(
        solve_cases(
            directory,
            [
                (name, INPUT_DIRECTORY / "model.lp", ["--fix", INPUT_DIRECTORY / name], accepted)
                for name, accepted in (CONTROL_CASES if IS_CONTROL else TRIGGER_CASES)
            ],
        )
    )
