"""P1, A3: the decimal subtraction of the PuLP 3 plugin turns a rounding error into a margin.

With --control, the differences are rounded to cents before the row is built.
"""

import pulp
import pytest
from shunter.pulp import Shunter

#: The minuend and subtrahend on the left, those on the right, and the exact maximum.
CASES = {
    "left_difference": ((80689246.98, 71048856.71), (9640535.27, 0), 145),
    "right_difference": ((9540702.48, 0), (90858775.57, 81317649.09), 424),
}


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("case_name", CASES)
def test_pulp_decimal_subtraction_turns_error_into_margin(is_control, case_name):
    *sides, expected = CASES[case_name]
    net_cost, net_budget = (minuend - subtrahend for minuend, subtrahend in sides)
    if is_control:
        net_cost, net_budget = round(net_cost, 2), round(net_budget, 2)
    problem = pulp.LpProblem("budget", pulp.LpMaximize)
    spending = pulp.LpVariable("spending", 0, None, pulp.LpInteger)
    problem += spending
    problem += spending + net_cost <= net_budget
    problem.solve(Shunter(msg=False, threads=1))
    assert spending.value() == expected
