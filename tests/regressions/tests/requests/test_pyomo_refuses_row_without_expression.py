"""clients/python/README.md: models of `pyomo.kernel` are supported, as are other linear models.

Pyomo's writer accepts these rows, but their `expr` raises an exception. With --control, the kernel
row has a side, and the rows are not compiled.
"""

import pyomo.environ as pyo
import pyomo.kernel as pmo
import shunter.pyomo  # noqa: F401
from pyomo.repn.beta.matrix import compile_block_linear_constraints


def solve_model(model):
    solver = pyo.SolverFactory("shunter")
    solver.solve(model, options={"threads": 1})
    return solver.result.job.status, model.trains.value


def test_pyomo_refuses_kernel_row_without_sides(is_control):
    model = pmo.block()
    model.trains = pmo.variable(domain=pmo.NonNegativeIntegers)
    model.profit = pmo.objective(model.trains, sense=pmo.maximize)
    model.capacity = pmo.constraint(model.trains <= 25)
    model.budget = pmo.constraint(body=3 * model.trains, ub=900 if is_control else None)
    assert solve_model(model) == ("optimal", 25)


def test_pyomo_refuses_compiled_rows(is_control):
    model = pyo.ConcreteModel()
    model.trains = pyo.Var(domain=pyo.NonNegativeIntegers)
    model.profit = pyo.Objective(expr=model.trains, sense=pyo.maximize)
    model.capacity = pyo.Constraint(expr=model.trains <= 25)
    if not is_control:
        compile_block_linear_constraints(model, "matrix")
    assert solve_model(model) == ("optimal", 25)
