"""CSV rows whose first cell starts with "#" are dropped from --fix without a message."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import REFUSED, assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/csv_rows_starting_with_hash_dropped"
# noqa: E402

# Each input file with its accepted outcomes.
TRIGGER_CASES = [
    ("train_numbers.csv", [6000, REFUSED]),
    ("lookup_error.csv", [6000, REFUSED]),
]
CONTROL_CASES = [
    ("control.csv", [6000]),
]


def test_csv_rows_starting_with_hash_dropped(directory):
    assert_results(
        solve_cases(
            directory,
            [
                (name, INPUT_DIRECTORY / "model.lp", ["--fix", INPUT_DIRECTORY / name], accepted)
                for name, accepted in (CONTROL_CASES if IS_CONTROL else TRIGGER_CASES)
            ],
        )
    )
