"""A38: duals and reduced costs describe logical constraints, and not their big-M forms."""

import pytest

from support.duals import read_duals, solve_text


@pytest.mark.parametrize("cost", [5, -5])
@pytest.mark.parametrize("arguments", [[], ["--relaxation"]])
def test_indicator_equation_has_the_dual_of_either_side(directory, cost, arguments):
    text = (
        f"Minimize\n {cost} hours - 100 duty\nSubject To\n link: duty = 1 -> hours = 4\n"
        "Bounds\n hours <= 10\nBinaries\n duty\nEnd\n"
    )
    solve_text(directory, text)
    _, duals, reduced_costs = read_duals(directory, *arguments)
    assert duals == {"link": cost}
    assert arguments or reduced_costs == {"duty": -100}


@pytest.mark.parametrize("arguments", [[], ["--relaxation"]])
def test_indicator_that_implies_a_bound_has_its_dual(directory, arguments):
    text = (
        "Maximize\n 6 hours - duty\nSubject To\n off: duty = 0 -> hours <= 0\n"
        " on: duty = 1 -> 2 hours <= 18\nBinaries\n duty\nEnd\n"
    )
    solve_text(directory, text)
    _, duals, reduced_costs = read_duals(directory, *arguments)
    assert "hours" not in reduced_costs and duals["on"] > 0
    assert arguments or duals == {"on": 3}


def test_semicontinuous_threshold_gives_a_reduced_cost(directory):
    text = (
        "Minimize\n 2 own + 50 hire\nSubject To\n power: own + hire >= 1\n"
        "Bounds\n 3 <= own <= 9\nSemi-Continuous\n own\nEnd\n"
    )
    solve_text(directory, text)
    assert read_duals(directory) == (6, {}, {"own": 2, "hire": 50})
