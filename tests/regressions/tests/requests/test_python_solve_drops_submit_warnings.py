"""A repeated cluster solve shows the warnings of its submit, and is optimal only within its own gap."""

import random

import numpy as np
import pulp
import pyomo.environ as pyomo
import pytest
import shunter
import shunter.pulp
import shunter.pyomo
from scipy.optimize import LinearConstraint

from support.base import require
from support.cluster import Cluster
from support.models import format_knapsack

GENERATOR = random.Random(1)
WEIGHTS = [[GENERATOR.randint(1, 1000) for _ in range(60)] for _ in range(5)]
PROFITS = [sum(column) // 5 + GENERATOR.randint(0, 500) for column in zip(*WEIGHTS, strict=True)]
CAPACITIES = [sum(row) // 4 for row in WEIGHTS]


def sum_terms(coefficients, variables):
    return sum(value * variables[index] for index, value in enumerate(coefficients))


def solve_with_pyomo(**options):
    model = pyomo.ConcreteModel()
    model.x = pyomo.Var(range(60), domain=pyomo.Binary)
    model.profit = pyomo.Objective(expr=sum_terms(PROFITS, model.x), sense=pyomo.maximize)
    model.rows = pyomo.ConstraintList()
    for row, capacity in zip(WEIGHTS, CAPACITIES, strict=True):
        model.rows.add(sum_terms(row, model.x) <= capacity)
    results = pyomo.SolverFactory("shunter").solve(model, options=options)
    return str(results.solver.termination_condition) == "optimal", pyomo.value(model.profit)


def solve_with_pulp(**options):
    problem = pulp.LpProblem("knapsack", pulp.LpMaximize)
    variables = [problem.add_variable(f"x_{index}", cat="Binary") for index in range(60)]
    problem += sum_terms(PROFITS, variables)
    for row, capacity in zip(WEIGHTS, CAPACITIES, strict=True):
        problem += sum_terms(row, variables) <= capacity
    result = problem.solve(shunter.pulp.Shunter(msg=False, **options))
    name = pulp.LpStatus[result] if isinstance(result, int) else result.status.name
    return name in ("Optimal", "GapLimit"), pulp.value(problem.objective)


def solve_with_milp(**options):
    rows = LinearConstraint(WEIGHTS, ub=CAPACITIES)
    costs = -np.array(PROFITS)
    result = shunter.milp(costs, integrality=1, bounds=(0, 1), constraints=rows, options=options)
    return result.success, -result.fun


@pytest.fixture
def cluster(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        yield cluster


@pytest.mark.parametrize("solve", [solve_with_pyomo, solve_with_pulp, solve_with_milp])
def test_larger_gap_of_earlier_call_is_not_optimal(cluster, capsys, solve):
    optimum = solve(cluster=cluster.config_path)[1]
    options = {"cluster": cluster.config_path, "request_id": "week-12"}
    is_optimal, profit = solve(**options, gap=0.5)
    require(is_optimal and profit < optimum, f"gap=0.5 gave {profit} of {optimum}")
    assert solve(**options, gap=0) == (False, profit)
    assert "keeps its own" in capsys.readouterr().err
    assert solve(**options, gap=0.49) == (True, profit)


def test_results_have_the_warnings_of_a_repeated_submit(cluster):
    path = cluster.write_file("model.lp", format_knapsack(PROFITS, WEIGHTS, CAPACITIES))
    options = {"cluster": cluster.config_path, "request_id": "week-12"}
    shunter.solve(path, **options, gap=0.5)
    result = shunter.solve(path, **options, start={"item_0": 1, "unknown_item": 1})
    assert "keeps its own" in str(result.job.warnings)
    assert "unknown_item" in str(result.job.warnings)
    job = cluster.run_command("solve", path, "--request-id", "week-12")
    assert "keeps its own" in str(job["warnings"])
