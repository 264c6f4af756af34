"""P1, Y10: after `optimal`, a Pyomo model's variables hold the optimum."""

import pyomo.environ as pyomo
import pyomo.kernel as kernel
import shunter.pyomo  # noqa: F401

from support.base import describe_result


def test_kernel_variables_get_the_solution(is_control):
    if is_control:
        model = pyomo.ConcreteModel()
        model.crews = pyomo.Var(domain=pyomo.Integers, bounds=(0, 10), initialize=0)
        model.cost = pyomo.Objective(expr=model.crews)
        model.cover = pyomo.Constraint(expr=model.crews >= 3)
    else:
        model = kernel.block()
        model.crews = kernel.variable(domain_type=kernel.IntegerSet, lb=0, ub=10, value=0)
        model.cost = kernel.objective(model.crews)
        model.cover = kernel.constraint(model.crews >= 3)
    results = pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    expected, actual = (
        ("optimal", 3),
        (str(results.solver.termination_condition), model.crews.value),
    )
    assert actual == expected, describe_result(expected, actual)
