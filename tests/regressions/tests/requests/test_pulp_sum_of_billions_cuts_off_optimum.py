"""P1, A2: PuLP's binary sum of decimal constants above 4e9 cuts off the optimum of an integer row.

--control rounds the side to cents.
"""

import pulp
import pytest
from shunter.pulp import Shunter
from shunter.pulp_model import IS_PULP_4

from support.plugins import expect_ambiguous_side


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_pulp_sum_of_billions_cuts_off_optimum(is_control):
    # The budget is exactly both costs and 4 leases.
    crew_cost, fuel_cost, budget = 8921318785.27, 5198644321.47, 14120963106.74
    problem = pulp.LpProblem("fleet", pulp.LpMaximize)
    leases = pulp.LpVariable("leases", 0, None, pulp.LpInteger)
    problem += leases
    if is_control:
        problem += 250000 * leases <= round(budget - crew_cost - fuel_cost, 2)
    else:
        problem += 250000 * leases + crew_cost + fuel_cost <= budget
    with expect_ambiguous_side("_C1", 1000000, not is_control):
        problem.solve(Shunter(msg=False, threads=1))
        assert leases.value() == 4


@pytest.mark.skipif(IS_PULP_4, reason="PuLP 4 keeps only the difference")
@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_pulp_subtracts_typed_constants_in_decimal():
    problem = pulp.LpProblem("fleet", pulp.LpMaximize)
    spending = pulp.LpVariable("spending", 0, None, pulp.LpInteger)
    problem += spending
    problem += spending + 7835083911.97 <= 8653426442.97
    problem.solve(Shunter(msg=False, threads=1))
    assert spending.value() == 818342531
