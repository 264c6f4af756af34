"""A cell outside the value column makes the CSV reader take "1.200" or "1,200" as 1.2."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import REFUSED, assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/csv_thousands_read_as_decimal"
# noqa: E402

# Each input file with its accepted outcomes.
TRIGGER_CASES = [
    ("departure_times.csv", [2300, REFUSED]),
    ("weekdays.csv", [2300, REFUSED]),
    ("title_date.csv", [2300, REFUSED]),
]
CONTROL_CASES = [
    ("control.csv", [2300, REFUSED]),
]


def test_csv_thousands_read_as_decimal(directory):
    assert_results(
        solve_cases(
            directory,
            [
                (name, INPUT_DIRECTORY / "model.lp", ["--fix", INPUT_DIRECTORY / name], accepted)
                for name, accepted in (CONTROL_CASES if IS_CONTROL else TRIGGER_CASES)
            ],
        )
    )
