"""cvxpy, linopy, and the lookups of PuLP and Pyomo. HiGHS is the reference."""

import cvxpy
import linopy
import numpy as np
import pandas as pd
import pulp
import pyomo.environ as pyomo
import pytest
from pyomo.contrib.solver.common.factory import SolverFactory
from pyomo.contrib.solver.common.results import TerminationCondition
from pyomo.contrib.solver.common.util import NoOptimalSolutionError

import shunter.cvxpy
import shunter.linopy
import shunter.pulp
import shunter.pyomo


@pytest.mark.parametrize("is_integer", [False, True])
def test_cvxpy_agrees_with_highs(location, is_integer):
    generator = np.random.default_rng(0)
    x, is_used = (
        cvxpy.Variable(6, integer=is_integer, bounds=[-2, 8]),
        cvxpy.Variable(boolean=is_integer),
    )
    rows = [
        generator.integers(1, 9, (4, 6)) @ x <= 41 + 7 * is_used,
        cvxpy.sum(x[:3]) == 2,
        is_used <= 1,
    ]
    objective = generator.integers(1, 90, 6) @ x - cvxpy.abs(x[5] - 1) - 3 * is_used + 5
    problem = cvxpy.Problem(cvxpy.Maximize(objective), rows)

    def list_results(**options):
        problem.solve(**options)
        duals = [] if is_integer else [row.dual_value for row in rows]
        return np.hstack([problem.value, problem.solution.opt_val, x.value, *duals])

    expected = list_results(solver=cvxpy.HIGHS)
    assert list_results(solver=shunter.cvxpy.Shunter(), **location) == pytest.approx(expected)


def test_cvxpy_reports_statuses_and_refuses_cones():
    x, solver = cvxpy.Variable(2), shunter.cvxpy.Shunter()
    for rows, status in [
        ([x >= 1, x <= 0], "infeasible"),
        ([x <= 0], "unbounded"),
        ([], "unbounded"),
    ]:
        problem = cvxpy.Problem(cvxpy.Minimize(cvxpy.sum(x)), rows)
        problem.solve(solver=solver)
        assert problem.status == status
    with pytest.raises(cvxpy.SolverError):
        cvxpy.Problem(cvxpy.Minimize(cvxpy.norm2(x))).solve(solver=solver)


@pytest.mark.parametrize("is_integer", [False, True])
def test_linopy_agrees_with_highs(location, is_integer):
    model, days = linopy.Model(), pd.RangeIndex(4, name="day")
    mask = pd.Series([True, False, True, True], days)
    diesel = model.add_variables(0, 5, [days], name="diesel", integer=is_integer, mask=mask)
    electric = model.add_variables(0, 9, [days], name="electric")
    demand = model.add_constraints(
        2 * diesel.fillna(0) + 3 * electric >= pd.Series([7, 8, 11, 30], days)
    )
    model.add_objective(-(3 * diesel.fillna(0) + 5 * electric).sum(), sense="max")

    def list_results():
        duals = [] if is_integer else demand.dual.values
        return np.hstack([model.objective.value, diesel.solution, electric.solution, duals])

    model.solve("highs", output_flag=False)
    expected = list_results()
    assert shunter.linopy.solve(model, **location) == ("ok", "optimal")
    assert list_results() == pytest.approx(expected, nan_ok=True)
    model.add_constraints(electric.sum() <= 0)
    assert shunter.linopy.solve(model, **location) == ("warning", "infeasible")


def test_linopy_sets_and_indicators_are_enforced():
    model = linopy.Model()
    x = model.add_variables(0, 4, [pd.RangeIndex(3, name="item")], name="x")
    is_open = model.add_variables(binary=True, name="is_open")
    model.add_sos_constraints(x, sos_type=1, sos_dim="item")
    model.add_indicator_constraints(is_open, 0, x.sum() <= 1)
    model.add_objective(x.sum() - 2 * is_open, sense="max")
    shunter.linopy.solve(model, threads=1)
    assert model.objective.value == 2


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_pulp_finds_the_solver_by_name():
    solver = pulp.getSolver("Shunter", msg=False, gapRel=0.5)
    assert isinstance(solver, shunter.pulp.Shunter)
    assert pulp.getSolverFromDict(solver.toDict()).solve_options == {"gap": 0.5}


def test_pyomo_finds_the_solver_in_both_factories(location):
    model = pyomo.ConcreteModel()
    model.locos = pyomo.Var(within=pyomo.NonNegativeReals)
    model.cost = pyomo.Objective(expr=40 * model.locos + 1)
    model.power = pyomo.Constraint(expr=(3, model.locos, 5))
    model.dual = pyomo.Suffix(direction=pyomo.Suffix.IMPORT)
    assert isinstance(pyomo.SolverFactory("shunter"), shunter.pyomo.Shunter)
    solver = SolverFactory("shunter")
    results = solver.solve(model, time_limit=100, solver_options=location)
    assert solver.available() and results.incumbent_objective == 121
    assert (model.locos.value, model.dual[model.power]) == (3, 40)
    model.locos.setub(1)
    with pytest.raises(NoOptimalSolutionError):
        solver.solve(model)
    results = solver.solve(model, raise_exception_on_nonoptimal_result=False, load_solutions=False)
    assert results.termination_condition == TerminationCondition.provenInfeasible


def test_pyomo_command_solves_with_the_plugin(tmp_path, monkeypatch, capsys):
    from pyomo.scripting.pyomo_main import main

    monkeypatch.chdir(tmp_path)
    lines = ["from pyomo.environ import *", "model = ConcreteModel()"]
    lines += [
        "model.x = Var(within=Integers, bounds=(1.5, 9))",
        "model.cost = Objective(expr=model.x)",
    ]
    (tmp_path / "fleet.py").write_text("\n".join(lines))
    solve, limits = shunter.pyomo.solve_model, []

    def record_time_limit(model, options, **arguments):
        limits.append(options.get("time_limit"))
        return solve(model, options, **arguments)

    monkeypatch.setattr(shunter.pyomo, "solve_model", record_time_limit)
    main(["solve", "--solver=shunter", "--solver-options=threads=1", "fleet.py"])
    assert "Function Value: 2" in capsys.readouterr().out
    assert limits == [None]
