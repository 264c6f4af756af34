"""Y12, A23: a `relax_rows` name without a wildcard relaxes only the constraint with that name."""

import pyomo.environ as pyomo
import pytest
import shunter
import shunter.pyomo

from support.base import describe_result


def test_indexed_constraint_in_block(is_control):
    """`rest.limit` is soft, and `rest_limit` has to hold."""
    model = pyomo.ConcreteModel()
    model.hours = pyomo.Var(domain=pyomo.Integers, bounds=(0, 24))
    model.cost = pyomo.Objective(expr=10 * model.hours)
    model.rest = pyomo.Block()
    model.rest.limit = pyomo.Constraint(["preferred"], rule=lambda *_: model.hours >= 14)
    hard_constraint = pyomo.Constraint(["legal"], rule=lambda *_: model.hours >= 11)
    model.add_component("rest_minimum" if is_control else "rest_limit", hard_constraint)
    pyomo.SolverFactory("shunter").solve(model, options={"relax_rows": "rest.limit=1"})
    assert model.hours.value == 11, describe_result("hours 11", f"hours {model.hours.value}")


def test_name_of_missing_constraint_is_an_error(is_control):
    model = pyomo.ConcreteModel()
    model.train = pyomo.Var(domain=pyomo.Binary)
    model.cost = pyomo.Objective(expr=10 * model.train)
    index = "ICE-2" if is_control else "ICE-1"
    model.cover = pyomo.Constraint([index], rule=lambda *_: model.train >= 1)
    with pytest.raises(shunter.ShunterError, match="no row matches"):
        pyomo.SolverFactory("shunter").solve(model, options={"relax_rows": "cover[ICE 1]=1"})
