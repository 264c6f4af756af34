"""Y7, P1: a member of an SOS that has the name of another variable is refused.

With --control, the names differ.
"""

import pulp
import pytest
from shunter.pulp import Shunter


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_pulp_set_member_replaces_namesake(is_control):
    problem = pulp.LpProblem("week", pulp.LpMaximize)
    # PuLP replaces both the hyphen and the space with an underscore.
    train, other = pulp.LpVariable("ICE-1", 0, 1), pulp.LpVariable("other", 0, 1)
    member = pulp.LpVariable("ICE 2" if is_control else "ICE 1", 0, 5)
    problem += train + other
    problem.sos1["choice"] = {other: 1, member: 2}
    solver = Shunter(msg=False, threads=1)
    if is_control:
        problem.solve(solver)
        assert (solver.result.job.objective, train.varValue) == (2, 1)
    else:
        with pytest.raises(pulp.PulpError, match="ICE_1"):
            problem.solve(solver)
