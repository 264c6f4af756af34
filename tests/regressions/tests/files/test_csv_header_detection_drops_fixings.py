"""CSV rows and columns are dropped or misread because any row can be taken as a header."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import REFUSED, assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/csv_header_detection_drops_fixings"
# noqa: E402

# Each input file with its accepted outcomes.
TRIGGER_CASES = [
    ("kind_column.csv", [5000, REFUSED]),
    ("check_marks.csv", [5000, REFUSED]),
    ("two_tables.csv", [5000, REFUSED]),
    ("side_by_side.csv", [5000, REFUSED]),
]
CONTROL_CASES = [
    ("control.csv", [5000]),
]


def test_csv_header_detection_drops_fixings(directory):
    assert_results(
        solve_cases(
            directory,
            [
                (name, INPUT_DIRECTORY / "model.lp", ["--fix", INPUT_DIRECTORY / name], accepted)
                for name, accepted in (CONTROL_CASES if IS_CONTROL else TRIGGER_CASES)
            ],
        )
    )
