"""One name in ISO-8859-1 and in UTF-8 becomes two columns with the same name."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import REFUSED, assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/same_name_in_two_encodings_is_two_columns"
# noqa: E402

# Each input file with its accepted outcomes.
TRIGGER_CASES = [
    ("appended_row.lp", [3, REFUSED]),
]
CONTROL_CASES = [
    ("control.lp", [3]),
]


def test_same_name_in_two_encodings_is_two_columns(directory):
    assert_results(
        solve_cases(
            directory,
            [
                (name, INPUT_DIRECTORY / name, [], accepted)
                for name, accepted in (CONTROL_CASES if IS_CONTROL else TRIGGER_CASES)
            ],
        )
    )
