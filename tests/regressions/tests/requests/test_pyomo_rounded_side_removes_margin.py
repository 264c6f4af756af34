"""P1, A1: the Pyomo plugin rounds away the margin of a strict inequality with a fixed variable.

--control makes the fixed value a `Param`.
"""

import pyomo.environ as pyomo
import pytest
import shunter.pyomo  # noqa: F401


@pytest.mark.parametrize(
    ("origin", "slot_length", "margin"),
    [(1.7e12, 60_000, 1e-3), (1.7e9, 60, 1e-6)],
    ids=["epoch_milliseconds", "epoch_seconds"],
)
def test_pyomo_rounded_side_removes_margin(is_control, origin, slot_length, margin):
    model, closure_time = pyomo.ConcreteModel(), origin + 5 * slot_length
    model.slot = pyomo.Var(domain=pyomo.Integers, bounds=(0, 1000))
    if is_control:
        model.closure = pyomo.Param(initialize=closure_time)
    else:
        model.closure = pyomo.Var()
        model.closure.fix(closure_time)
    departure = origin + slot_length * model.slot
    model.before_closure = pyomo.Constraint(expr=departure <= model.closure - margin)
    model.latest = pyomo.Objective(expr=model.slot, sense=pyomo.maximize)
    pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    assert model.slot.value == 4, f"before_closure has a slack of {model.before_closure.uslack()}"


def test_deeply_nested_row_is_written():
    model = pyomo.ConcreteModel()
    model.trains, model.stock = pyomo.Var(domain=pyomo.Integers), pyomo.Var()
    model.factor = pyomo.Param(initialize=1, mutable=True)
    model.stock.fix(2)
    body = model.trains
    for _ in range(600):
        body = model.factor * (body + model.stock) - model.stock
    model.demand = pyomo.Constraint(expr=body >= 3.001)
    model.cost = pyomo.Objective(expr=model.trains)
    pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    assert model.trains.value == 4
