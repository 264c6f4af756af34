"""A26, A28, J21, Y3: `result.values` as the next `start` is the whole plan, zeros included."""

import datetime

import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401

from support.base import describe_result, require


def solve_from_own_plan(is_control, **options):
    model = pyomo.ConcreteModel()
    model.duty = pyomo.Var(["A", "B"], domain=pyomo.Binary)
    model.cost = pyomo.Objective(expr=12 * model.duty["A"] + 5 * model.duty["B"])
    model.cover = pyomo.Constraint(expr=model.duty["A"] + model.duty["B"] == 1)
    solver = pyomo.SolverFactory("shunter")
    solver.solve(model, options={"threads": 1, "fix": {"duty(A)": 1}})
    require(solver.result.job.objective == 12, "the first plan does not have duty A")
    start = {"duty(A)": 1, "duty(B)": 0} if is_control else solver.result.values
    solver.solve(model, options={"threads": 1, "start": start, **options})
    return solver.result.job


def test_change_penalty_charges_variables_that_were_zero(is_control):
    # A move to duty B saves 7 and changes two binaries, which costs 10.
    job = solve_from_own_plan(is_control, change_penalty=5)
    expected, actual = (12, 12, 0), (job.objective, job.plan["true_cost"], job.plan["change_count"])
    assert actual == expected, describe_result(expected, actual)


def test_own_plan_survives_an_immediate_stop(is_control):
    job = solve_from_own_plan(is_control, deadline=datetime.datetime.now())
    expected, actual = (12, "accepted"), (job.objective, job.fields["start"]["outcome"])
    assert actual == expected, describe_result(expected, actual)
