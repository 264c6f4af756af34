"""Y7: a solve gets its own result, also if another one on the same solver ends meanwhile."""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pulp
import pyomo.environ as pyomo
import pytest
import shunter.pyomo
from shunter.pulp import Shunter


def solve_with_pulp(solver, demand, is_integer=True):
    problem = pulp.LpProblem("week")
    locos = problem.add_variable("locos", demand, 9, "Integer" if is_integer else "Continuous")
    problem += locos
    problem.solve(solver)
    return locos.value()


def solve_with_pyomo(solver, demand, is_integer=True):
    model = pyomo.ConcreteModel()
    model.locos = pyomo.Var(
        bounds=(demand, 9), within=pyomo.Integers if is_integer else pyomo.Reals
    )
    model.cost = pyomo.Objective(expr=model.locos)
    solver.solve(model)
    return model.locos.value


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize(
    ("create_solver", "solve_demand"),
    [(Shunter, solve_with_pulp), (shunter.pyomo.Shunter, solve_with_pyomo)],
)
def test_shared_solver_keeps_results_apart(monkeypatch, create_solver, solve_demand):
    solver, other_values = create_solver(threads=1), []
    remove_directory = tempfile.TemporaryDirectory.cleanup

    def interleave_solve(directory):
        """Stands for another thread, which runs while the first solve removes its model file."""
        if any(Path(directory.name).glob("model.*")):
            monkeypatch.undo()
            other_values.append(solve_demand(solver, 7))
        remove_directory(directory)

    monkeypatch.setattr(tempfile.TemporaryDirectory, "cleanup", interleave_solve)
    assert (solve_demand(solver, 3), other_values) == (3, [7])


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize(
    ("create_solver", "solve_demand"),
    [(Shunter, solve_with_pulp), (shunter.pyomo.Shunter, solve_with_pyomo)],
)
def test_shared_solver_keeps_linear_programs_apart(create_solver, solve_demand):
    """A local linear program has no model file, so real threads interleave the solves."""
    solve = partial(solve_demand, create_solver(threads=1), is_integer=False)
    demands = [index / 32 for index in range(1, 200)]
    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(solve, demands)) == demands
