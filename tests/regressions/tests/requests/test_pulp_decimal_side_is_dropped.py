"""P1, A1, A3: the PuLP 3 plugin discards the decimal difference of two typed constants unless it is an integer.

With --control, the difference is typed as the right-hand side.
"""

from decimal import Decimal

import pulp
import pytest
from shunter.pulp import Shunter

from support.plugins import expect_ambiguous_side


def maximize_unit_count(coefficient, left, right, is_control):
    if is_control:
        left, right = 0, Decimal(right) - Decimal(left)
    problem = pulp.LpProblem("budget", pulp.LpMaximize)
    unit_count = pulp.LpVariable("unit_count", 0, None, pulp.LpInteger)
    problem += unit_count
    problem += coefficient * unit_count + float(left) <= float(right)
    problem.solve(Shunter(msg=False, threads=1))
    return unit_count.value()


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_pulp_decimal_side_is_dropped(is_control):
    assert maximize_unit_count(12.35, "23938261401.58", "23938262587.18", is_control) == 96


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_pulp_margin_of_large_constant_is_rounded(is_control):
    with expect_ambiguous_side("_C1", 84, not is_control):
        assert maximize_unit_count(1, "55240012.81", "55240096.8099999", is_control) == 83
