"""P1, A5, F25: as in PuLP, only a variable whose `cat` is `Integer` or `Binary` is integer."""

import pulp
import pytest
import shunter.pulp

from support.base import describe_result, require


@pytest.mark.parametrize("upper_bound", [10, 2.75])
@pytest.mark.parametrize("category", ["continuous", None])
def test_continuous_variable_stays_continuous(is_control, category, upper_bound):
    problem = pulp.LpProblem("overtime")
    hours = problem.add_variable("hours", 0, upper_bound, "Continuous" if is_control else category)
    problem += hours
    problem += hours >= 2.5
    require(not problem.isMIP(), "PuLP takes the variable for an integer")
    problem.solve(shunter.pulp.Shunter(msg=False, threads=1))
    expected, actual = ("Optimal", 2.5), (pulp.LpStatus[problem.status], hours.varValue)
    assert actual == expected, describe_result(expected, actual)
