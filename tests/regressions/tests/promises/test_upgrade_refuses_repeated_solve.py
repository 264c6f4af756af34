"""docs/user/cli.md: a repeated solve finds its job in a `data_dir` that version 0.4.0 wrote.

Version 0.4.0 wrote the archive with the functions of `SOLVES`. Never regenerate it.
"""

import tarfile
from functools import partial
from pathlib import Path

import pulp
import pyomo.environ as pyomo
import pytest
import shunter.pyomo
from shunter.pulp import Shunter

LOGICAL_MODEL = """Minimize
 cost: 3 x + 5 y + 2 z + 4 open
Subject To
 demand: x + 2 y + z >= 7
 closed: open = 0 -> y <= 0
Bounds
 x <= 9
 y <= 9
 2 <= z <= 3
Binaries
 open
Semi-Continuous
 z
SOS
 choice: S1:: x:1 y:2
End
"""


def solve_file(data_dir):
    path = data_dir.with_suffix(".lp")
    path.write_text(LOGICAL_MODEL)
    return shunter.solve(path, threads=1, data_dir=data_dir).job


def solve_matrices(data_dir):
    options = {"threads": 1, "data_dir": data_dir}
    return shunter.milp([3, 5], integrality=1, constraints=([[1, 2]], 7, 9), options=options).job


def solve_pulp(data_dir):
    problem = pulp.LpProblem("week")
    locos = problem.add_variable("locos", 0, 9, pulp.LpInteger)
    problem += 3 * locos + 6
    problem += 2 * locos >= 7, "power"
    problem.solve(solver := Shunter(msg=False, threads=1, data_dir=data_dir))
    return solver.result.job


def solve_pyomo(constraint_kind, data_dir):
    model = pyomo.ConcreteModel()
    model.locos = pyomo.Var(bounds=(6, 9), within=pyomo.Integers)
    model.cost = pyomo.Objective(expr=3 * model.locos)
    if constraint_kind == "range":
        model.power = pyomo.Constraint(expr=(7, 2 * model.locos, 15))
    elif constraint_kind == "constant":
        model.depots = pyomo.Var()
        model.depots.fix(1)
        model.limit = pyomo.Constraint(expr=model.depots <= 4)
    solver = shunter.pyomo.Shunter(threads=1, data_dir=data_dir)
    solver.solve(model)
    return solver.result.job


SOLVES = {"file": solve_file, "milp": solve_matrices, "pulp": solve_pulp} | {
    f"pyomo_{kind}": partial(solve_pyomo, kind) for kind in ("range", "constant", "none")
}


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("name", SOLVES)
def test_upgrade_refuses_repeated_solve(directory, name):
    with tarfile.open(Path(__file__).parent / "data/python_solves_0_4_0.tar.xz") as archive:
        archive.extractall(directory)
    assert (directory / name).is_dir()
    job = SOLVES[name](directory / name)
    assert (job.job_id, job.status, job.objective) == ("1", "optimal", 18)
