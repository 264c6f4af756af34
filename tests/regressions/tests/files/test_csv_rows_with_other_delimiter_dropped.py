"""All comma-separated rows are dropped from --fix if the last row has a semicolon."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import REFUSED, assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/csv_rows_with_other_delimiter_dropped"
# noqa: E402

# Each input file with its accepted outcomes.
TRIGGER_CASES = [
    ("appended_row.csv", [5000, REFUSED]),
    ("two_exports.csv", [5000, REFUSED]),
]
CONTROL_CASES = [
    ("control.csv", [5000]),
]


def test_csv_rows_with_other_delimiter_dropped(directory):
    assert_results(
        solve_cases(
            directory,
            [
                (name, INPUT_DIRECTORY / "model.lp", ["--fix", INPUT_DIRECTORY / name], accepted)
                for name, accepted in (CONTROL_CASES if IS_CONTROL else TRIGGER_CASES)
            ],
        )
    )
