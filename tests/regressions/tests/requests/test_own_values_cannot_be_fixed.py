"""`fix=result.values` keeps the zeros without which its rounded values would be infeasible.

With --control, the rounded value is feasible by itself.
"""

import pulp
import pyomo.environ as pyomo
import shunter
import shunter.pyomo
from shunter.pulp import Shunter

from support.base import require


def get_coefficient(is_control):
    return 1 / (600 if is_control else 60_000)


def check_round_trip(solve):
    result = solve()
    require(result.job.status == "optimal", result.job)
    assert list(result.values) == ["milliseconds"]
    for values in (result.values, result.values.copy()):
        fixed_result = solve(fix=values)
        assert (fixed_result.job.status, fixed_result.values) == ("optimal", result.values)


def test_own_values_can_be_fixed(directory, is_control):
    model_path = directory / "model.lp"
    row = f"{get_coefficient(is_control)} milliseconds + rest <= 2"
    model_path.write_text(f"Maximize\n milliseconds - 1e7 rest\nSubject To\n {row}\nEnd\n")
    check_round_trip(lambda **options: shunter.solve(model_path, threads=1, **options))


def test_own_pulp_values_can_be_fixed(is_control):
    problem = pulp.LpProblem("units", pulp.LpMaximize)
    milliseconds, rest = problem.add_variable("milliseconds", 0), problem.add_variable("rest%", 0)
    problem += milliseconds - 1e7 * rest
    problem += get_coefficient(is_control) * milliseconds + rest <= 2

    def solve(**options):
        solver = Shunter(msg=False, threads=1, **options)
        problem.solve(solver)
        return solver.result

    check_round_trip(solve)


def test_own_pyomo_values_can_be_fixed(is_control):
    model = pyomo.ConcreteModel()
    model.milliseconds = pyomo.Var(bounds=(0, None))
    model.rest = pyomo.Var(["ICE 1"], bounds=(0, None))
    model.value = pyomo.Objective(
        expr=model.milliseconds - 1e7 * model.rest["ICE 1"], sense=pyomo.maximize
    )
    minutes = get_coefficient(is_control) * model.milliseconds
    model.limit = pyomo.Constraint(expr=minutes + model.rest["ICE 1"] <= 2)

    def solve(**options):
        solver = pyomo.SolverFactory("shunter")
        solver.solve(model, options={"threads": 1, **options})
        return solver.result

    check_round_trip(solve)
