"""The relaxation has the user's sides and bounds, however many digits they have."""

import pytest

from support.duals import read_duals, solve_text

LIMIT = 125 / 3


@pytest.mark.parametrize(
    ("section", "expected"),
    [
        (f" hours: 7.5 own <= {LIMIT}", LIMIT / 7.5),
        (f" hours: 2 own <= {LIMIT}", LIMIT / 2),
        (f" hours: own >= 0\nBounds\n own <= {LIMIT}", LIMIT),
    ],
)
def test_relaxation_duals_use_rounded_sides(directory, section, expected):
    solve_text(directory, f"Maximize\n own\nSubject To\n{section}\nGenerals\n own\nEnd\n")
    assert read_duals(directory, "--relaxation")[0] == pytest.approx(expected)
