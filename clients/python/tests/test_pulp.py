import pulp
import pytest

from shunter.pulp import Shunter

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")


def create_problem():
    problem = pulp.LpProblem("trains", pulp.LpMaximize)
    express = pulp.LpVariable("express train", 0, None, pulp.LpInteger)
    local = pulp.LpVariable("local", cat=pulp.LpBinary)
    balance = pulp.LpVariable("balance")
    problem += 10 * express + local - balance + 100
    problem += 5 * express + 3 * local <= 16
    problem += balance >= express - 4.5
    return problem, [express, local, balance]


def test_values_and_objective_constant(location):
    problem, variables = create_problem()
    solver = Shunter(msg=False, **location)
    assert solver.available()
    assert problem.solve(solver) == pulp.LpStatusOptimal
    assert problem.sol_status == pulp.LpSolutionOptimal
    assert [variable.value() for variable in variables] == pytest.approx([3, 0, -1.5])
    assert pulp.value(problem.objective) == pytest.approx(131.5)
    assert solver.result.job.bound == pytest.approx(131.5)


def test_warm_start_and_relaxation(location):
    problem, variables = create_problem()
    for variable in variables:
        variable.setInitialValue(1)
    solver = Shunter(msg=False, warmStart=True, **location)
    problem.solve(solver)
    assert solver.result.job.fields["start"]["outcome"] == "accepted"

    problem.solve(Shunter(msg=False, mip=False, **location))
    assert variables[0].value() == pytest.approx(3.2)


def test_infeasible_problem_clears_the_values(location):
    problem, variables = create_problem()
    problem.solve(Shunter(msg=False, **location))
    problem += variables[0] >= 4
    assert problem.solve(Shunter(msg=False, **location)) == pulp.LpStatusInfeasible
    assert variables[0].value() is None


def test_problem_without_an_objective():
    problem = pulp.LpProblem("feasibility")
    count = pulp.LpVariable("count", cat=pulp.LpInteger)
    problem += 3 * count == -6
    assert problem.solve(Shunter(msg=False, threads=1)) == pulp.LpStatusOptimal
    assert count.value() == -2


def test_sos_is_refused():
    problem, variables = create_problem()
    problem.sos1["set"] = {variables[0]: 1, variables[1]: 2}
    with pytest.raises(pulp.PulpSolverError, match="SOS"):
        problem.solve(Shunter(msg=False))
