"""K12: estimates of duals fill neither PuLP's `pi` and `dj` nor Pyomo's suffixes."""

import dataclasses

import pulp
import pyomo.environ as pyomo
import pytest
import shunter.pyomo
from shunter.pulp import Shunter
from shunter.types import Duals


@pytest.fixture
def report_estimates(monkeypatch):
    """Returns a function after whose call the solver's duals count as estimates, as at a time limit."""
    parse_json = Duals.parse_json
    return lambda: monkeypatch.setattr(
        Duals, "parse_json", lambda body: dataclasses.replace(parse_json(body), is_optimal=False)
    )


def select_job_options(directory, is_integer):
    """Only a job can return estimates. A local linear program is one only with `data_dir`."""
    return {"duals": "relaxation"} if is_integer else {"data_dir": directory / "data"}


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("relax_rows", [None, "power=100"])
@pytest.mark.parametrize("category", [pulp.LpContinuous, pulp.LpInteger])
def test_pulp_gets_only_exact_duals(directory, report_estimates, relax_rows, category):
    problem = pulp.LpProblem("week")
    locos = problem.add_variable("locos", 0, cat=category)
    problem += 40 * locos
    problem += (power := locos >= 3), "power"
    options = select_job_options(directory, category == pulp.LpInteger)
    solver = Shunter(msg=False, threads=1, relax_rows=relax_rows, **options)
    problem.solve(solver)
    assert (power.pi, locos.dj) == (40, 0)
    report_estimates()
    with pytest.warns(UserWarning, match="estimates"):
        problem.solve(solver)
    assert (power.pi, locos.dj, solver.result.duals.rows) == (None, None, {"power": 40})


@pytest.mark.parametrize("domain", [pyomo.NonNegativeReals, pyomo.NonNegativeIntegers], ids=str)
def test_pyomo_gets_only_exact_duals(directory, report_estimates, domain):
    model = pyomo.ConcreteModel()
    model.locos = pyomo.Var(within=domain)
    model.cost = pyomo.Objective(expr=40 * model.locos)
    model.power = pyomo.Constraint(expr=model.locos >= 3)
    model.dual, model.rc = (pyomo.Suffix(direction=pyomo.Suffix.IMPORT) for _ in range(2))
    options = select_job_options(directory, model.locos.is_integer())
    solver = shunter.pyomo.Shunter(threads=1, **options)
    solver.solve(model)
    assert model.dual[model.power] == 40
    report_estimates()
    with pytest.warns(UserWarning, match="estimates"):
        solver.solve(model)
    assert (len(model.dual), len(model.rc)) == (0, 0)
