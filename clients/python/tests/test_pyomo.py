from pathlib import Path

import pyomo.environ as pyo
import pytest

import shunter.pyomo
from shunter.solver import find_binary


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


def create_shortage_model(trains=("ICE 1", "ICE-1")):
    """Two trains with the same LP label need the only locomotive."""
    model = pyo.ConcreteModel()
    model.runs = pyo.Var(trains, within=pyo.Binary)
    model.cost = pyo.Objective(expr=2 * model.runs["ICE 1"] + 3 * model.runs["ICE-1"])
    model.cover = pyo.Constraint(trains, rule=lambda model, train: model.runs[train] == 1)
    model.fleet = pyo.Constraint(expr=pyo.inequality(0.5, sum(model.runs.values()), 1))
    return model


def test_colliding_labels_are_unique_in_any_order(location):
    solver, solutions = pyo.SolverFactory("shunter", **location), []
    for trains in [("ICE 1", "ICE-1"), ("ICE-1", "ICE 1")]:
        model = create_shortage_model(trains)
        model.cover.deactivate()
        solver.solve(model)
        assert model.runs.extract_values() == {"ICE 1": 1, "ICE-1": 0}
        solutions.append(solver.result.values)
    assert solutions[0] == solutions[1]


def test_conflict_and_relaxed_rows_use_constraint_names(location, tmp_path):
    model, path = create_shortage_model(), tmp_path / "rows.txt"
    solver = pyo.SolverFactory("shunter", **location)
    solver.solve(model, options={"conflict": path})
    assert set(path.read_text().splitlines()) == {"cover[ICE 1]", "cover[ICE-1]", "fleet"}
    for pattern, expected_name, expected_excess in [
        ("cover", "cover[ICE-1]", -1),
        ("cov*[*]=9", "cover[ICE-1]", -1),
        ("cover[ICE 1]", "cover[ICE 1]", -1),
        (["cover=9", "fleet=1"], "fleet", 1),
    ]:
        solver.solve(model, options={"relax_rows": pattern, "violations": path})
        assert [row["name"] for row in solver.result.job.plan["violated_rows"]] == [expected_name]
        assert path.read_text() == f"{expected_name} {expected_excess}\n"


def test_change_penalty_keeps_the_start(location):
    model = create_model()
    model.trains.set_values({"express train": 1, "local": 1})
    pyo.SolverFactory("shunter", change_penalty=50, **location).solve(model, warmstart=True)
    assert list_values(model) == pytest.approx([1, 1, -3.5])


@pytest.mark.parametrize(("set_type", "expected"), [(1, [0, 0, 2]), (2, [0, 2, 2])])
def test_special_ordered_set(location, set_type, expected):
    model = pyo.ConcreteModel()
    model.flow = pyo.Var(range(3), bounds=(0, 2))
    model.cost = pyo.Objective(expr=-3 * model.flow[0] - model.flow[1] - 4 * model.flow[2])
    model.choice = pyo.SOSConstraint(var=model.flow, sos=set_type)
    pyo.SolverFactory("shunter", **location).solve(model)
    assert list(model.flow.extract_values().values()) == pytest.approx(expected)


def test_piecewise_linear_cost(location):
    model = pyo.ConcreteModel()
    model.tons, model.fee = pyo.Var(bounds=(0, 4)), pyo.Var()
    model.tariff = pyo.Piecewise(
        model.fee, model.tons, pw_pts=[0, 1, 3, 4], f_rule=[0, 6, 8, 9], pw_constr_type="EQ"
    )
    model.demand = pyo.Constraint(expr=model.tons >= 2)
    model.cost = pyo.Objective(expr=model.fee)
    pyo.SolverFactory("shunter", **location).solve(model)
    assert model.fee.value == pytest.approx(7)


@pytest.mark.parametrize("options", [{"gap": 0.5}, {"absolute_gap": 2000}])
def test_reached_gap_is_an_optimal_termination(location, endless_rows, options):
    model = pyo.ConcreteModel()
    model.item = pyo.Var(range(80), within=pyo.Binary)
    model.slack = pyo.Var(range(9), within=pyo.NonNegativeReals)
    model.cost = pyo.Objective(expr=2000 + sum(model.slack.values()))
    model.split = pyo.ConstraintList()
    for row, weights in enumerate(endless_rows):
        activity = sum(weight * model.item[index] for index, weight in enumerate(weights))
        model.split.add(activity + model.slack[row] == sum(weights) // 2)
    results = pyo.SolverFactory("shunter", **location).solve(model, options=options)
    assert pyo.check_optimal_termination(results)
    assert results.solver.termination_message == "gap_limit"
    assert 0 < results.problem.upper_bound - results.problem.lower_bound <= 2000


def test_log_timing_and_kept_files(location, tmp_path, monkeypatch, capfd):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    model, log_file = create_model(), tmp_path / "solve.log"
    for variable in [*model.trains.values(), model.balance]:
        variable.value = 1
    options = {"tee": True, "warmstart": True, "keepfiles": True, "report_timing": True}
    solver = pyo.SolverFactory("shunter", **location)
    with pytest.warns(UserWarning, match="dual"):
        solver.solve(model, logfile=log_file, suffixes=["dual"], **options)
    output, log = capfd.readouterr()
    assert log == log_file.read_text()
    for expected in ["Time", "Gap", "0%", "131.5", "Start: accepted", "Status: optimal"]:
        assert expected in log
    (model_file,) = tmp_path.glob("*/model.lp")
    assert str(model_file.parent) in output and "seconds required for solver" in output


def test_executable_selects_the_binary(monkeypatch):
    binary = Path(find_binary())
    monkeypatch.setenv("SHUNTER_BINARY", "missing-binary")
    assert not pyo.SolverFactory("shunter").available()
    assert pyo.SolverFactory("shunter", executable=binary).available()
    results = pyo.SolverFactory("shunter", threads=1).solve(create_model(), executable=binary)
    pyo.assert_optimal_termination(results)
