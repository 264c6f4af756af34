"""A7, Y7, Y10: the plugins count a pure integer model, whatever its objective."""

import pulp
import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401
from shunter.pulp import Shunter


def test_pyomo_objective_with_constant(is_control):
    model = pyomo.ConcreteModel()
    model.duty = pyomo.Var(range(3), domain=pyomo.Binary)
    model.cost = pyomo.Objective(expr=model.duty[0] + (0 if is_control else 5))
    model.cover = pyomo.Constraint(expr=sum(model.duty.values()) == 1)
    solver = pyomo.SolverFactory("shunter")
    solver.solve(model, options={"count": True})
    assert solver.result.job.solution_count == 3


def test_pulp_problem_without_objective(is_control):
    problem = pulp.LpProblem("week")
    duties = [problem.add_variable(f"duty_{index}", 0, 1, "Integer") for index in range(3)]
    problem += pulp.lpSum(duties) == 1
    if is_control:
        problem.setObjective(1 * duties[0])
    solver = Shunter(msg=False, count=True)
    problem.solve(solver)
    assert solver.result.job.solution_count == 3
