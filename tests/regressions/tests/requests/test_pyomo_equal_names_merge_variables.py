"""P1, Y12: distinct Pyomo variables are distinct columns, even if their names are equal."""

from dataclasses import dataclass, field

import pyomo.environ as pyomo
import pytest
import shunter.pyomo

from support.base import describe_result


@dataclass(frozen=True)
class Trip:
    train: str
    day: int = field(repr=False)


def build_model_with_object_indices(is_control):
    """The optimum is 1: the first trip."""
    trips = [Trip("ICE", 1), Trip("IC" if is_control else "ICE", 2), Trip("RE", 1)]
    model = pyomo.ConcreteModel()
    model.x = pyomo.Var(trips, domain=pyomo.Binary)
    model.cost = pyomo.Objective(expr=sum((i + 1) * model.x[t] for i, t in enumerate(trips)))
    model.cover = pyomo.Constraint(expr=sum(model.x.values()) == 1)
    return model, None


def build_model_with_external_variable(is_control):
    """The optimum is 1. The row has a variable of another model, which Pyomo's writer allows."""
    model, master = pyomo.ConcreteModel(), pyomo.ConcreteModel()
    model.x = pyomo.Var(domain=pyomo.Binary)
    external = pyomo.Var(domain=pyomo.Binary)
    master.add_component("y" if is_control else "x", external)
    model.cost = pyomo.Objective(expr=model.x + 2 * external)
    model.cover = pyomo.Constraint(expr=model.x + external == 1)
    return model, master


@pytest.mark.parametrize(
    "build_model", [build_model_with_object_indices, build_model_with_external_variable]
)
def test_pyomo_equal_names_merge_variables(build_model, is_control):
    model, _master = build_model(is_control)
    solver = pyomo.SolverFactory("shunter")
    try:
        solver.solve(model)
    except (RuntimeError, shunter.ShunterError) as error:
        # A refusal that names the variable is the behavior of the last release.
        assert not is_control and "x" in str(error), error
        return
    expected, actual = ("optimal", 1), (solver.result.job.status, solver.result.job.objective)
    assert actual == expected, describe_result(expected, actual)
