"""A fixed MPS file that continues a column with a blank name field is refused."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/fixed_mps_blank_column_name_refused"
# noqa: E402

# Each input file with its accepted outcomes.
TRIGGER_CASES = [
    ("blank_names.mps", [-16]),
]
CONTROL_CASES = [
    ("control.mps", [-16]),
]


def test_fixed_mps_blank_column_name_refused(directory):
    assert_results(
        solve_cases(
            directory,
            [
                (name, INPUT_DIRECTORY / name, [], accepted)
                for name, accepted in (CONTROL_CASES if IS_CONTROL else TRIGGER_CASES)
            ],
        )
    )
