import pyomo.environ as pyo
import pytest

import shunter.pyomo


def create_model():
    model = pyo.ConcreteModel()
    model.trains = pyo.Var(["express train", "local"], within=pyo.NonNegativeIntegers)
    model.balance = pyo.Var()
    model.fee = pyo.Var()
    model.fee.fix(100)
    express, local = model.trains.values()
    profit = 10 * express + local - model.balance + model.fee
    model.profit = pyo.Objective(expr=profit, sense=pyo.maximize)
    model.hours = pyo.Constraint(expr=pyo.inequality(1, 5 * express + 3 * local, 16))
    model.link = pyo.Constraint(expr=model.balance >= express - 4.5)
    return model


def list_values(model):
    return [variable.value for variable in [*model.trains.values(), model.balance]]


def test_values_and_bounds(location):
    model = create_model()
    with pyo.SolverFactory("shunter") as solver:
        assert solver.available()
        results = solver.solve(model, options=location)
    pyo.assert_optimal_termination(results)
    assert list_values(model) == pytest.approx([3, 0, -1.5])
    assert pyo.value(model.profit) == pytest.approx(131.5)
    assert results.problem.upper_bound == pytest.approx(131.5)


def test_warm_start_and_deferred_loading(location):
    model = create_model()
    for variable in [*model.trains.values(), model.balance]:
        variable.value = 1
    solver = pyo.SolverFactory("shunter")
    solver.options.update(location)
    results = solver.solve(model, warmstart=True, load_solutions=False)
    assert solver.result.job.fields["start"]["outcome"] == "accepted"
    assert list_values(model) == [1, 1, 1]
    model.solutions.load_from(results)
    assert list_values(model) == pytest.approx([3, 0, -1.5])


def test_infeasible_model(location):
    model = create_model()
    model.trains["express train"].setlb(4)
    results = pyo.SolverFactory("shunter").solve(model, options=location)
    assert results.solver.termination_condition == pyo.TerminationCondition.infeasible
    assert list_values(model) == [None, None, None]


def test_quadratic_objective_is_refused():
    model = create_model()
    model.profit.expr -= model.balance**2
    with pytest.raises(shunter.ShunterError, match="quadratic"):
        pyo.SolverFactory("shunter").solve(model)
