"""A line of the MPS section SOS is taken as a set header or as a member by trial and error."""

from pathlib import Path

from support.base import IS_CONTROL
from support.readers import REFUSED, assert_results, solve_cases

INPUT_DIRECTORY = Path(__file__).parent / "data/sos_line_misread_as_header_or_member"
# noqa: E402

# Each input file with its accepted outcomes.
TRIGGER_CASES = [
    ("numbered_sets.mps", [-4, REFUSED]),
    ("misspelled_member.mps", [REFUSED]),
    ("bad_weight.mps", [REFUSED]),
]
CONTROL_CASES = [
    ("named_sets.mps", [-4]),
    ("correct_members.mps", [-1]),
]


def test_sos_line_misread_as_header_or_member(directory):
    assert_results(
        solve_cases(
            directory,
            [
                (name, INPUT_DIRECTORY / name, [], accepted)
                for name, accepted in (CONTROL_CASES if IS_CONTROL else TRIGGER_CASES)
            ],
        )
    )
