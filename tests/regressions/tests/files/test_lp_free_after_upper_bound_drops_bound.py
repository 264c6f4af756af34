"""An upper bound in an LP file of python-mip or CBC is dropped without a message."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import REFUSED, assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/lp_free_after_upper_bound_drops_bound"
# noqa: E402

# Each input file with its accepted outcomes.
TRIGGER_CASES = [
    ("upper_bound_only.lp", [-19, REFUSED]),
]
CONTROL_CASES = [
    ("control.lp", [-19]),
]


def test_lp_free_after_upper_bound_drops_bound(directory):
    assert_results(
        solve_cases(
            directory,
            [
                (name, INPUT_DIRECTORY / name, [], accepted)
                for name, accepted in (CONTROL_CASES if IS_CONTROL else TRIGGER_CASES)
            ],
        )
    )
