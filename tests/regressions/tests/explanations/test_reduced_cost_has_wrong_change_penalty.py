"""The reduced cost of a changed integer includes the slope of its change penalty."""

import pytest

from support.duals import read_duals, solve_text
from support.solves import write_solution


@pytest.mark.parametrize(("reference", "expected"), [(1, 140), (3, 140), (9, -60)])
def test_reduced_cost_has_wrong_change_penalty(directory, reference, expected):
    text = (
        "Minimize\n 40 loco + 1000 hire\nSubject To\n power: loco + hire >= 2.5\n"
        "Bounds\n loco <= 5\nGenerals\n loco\nEnd\n"
    )
    start = write_solution(directory / "start.sol", {"loco": reference})
    solve_text(directory, text, "--start", start, "--change-penalty", 100)
    assert read_duals(directory)[2]["loco"] == expected
