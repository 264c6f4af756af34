"""Fixing a job's own solution keeps the charge of a relaxed row that it violates only slightly.

With --control, the violation is 1/3000.
"""

import pulp
import pyomo.environ as pyomo
import pytest
import shunter
import shunter.pyomo
from shunter.pulp import Shunter

from support.base import require
from support.solves import solve_model

MODEL = "Minimize\n cost: x {}\nSubject To\n demand: {}\n capacity: {}\nEnd\n"
PENALTY = "demand=1000000"


def get_coefficient(is_control):
    return 3000 if is_control else 5_000_000


def write_model(directory, is_control, extra_cost=""):
    coefficient, path = get_coefficient(is_control), directory / "model.lp"
    path.write_text(MODEL.format(extra_cost, "x >= 1", f"{coefficient} x <= {coefficient - 1}"))
    return path


def solve_round_trip(directory, model_path, option):
    solution_path = directory / "own.sol"
    job = solve_model(directory, model_path, option, "--solution", solution_path)
    require(job["status"] == "optimal", job)
    return job, solve_model(directory, model_path, option, "--fix", solution_path)


@pytest.mark.parametrize("extra_cost", ["", "+ unused"], ids=["complete", "partial"])
@pytest.mark.parametrize("pattern", [PENALTY, "demand"])
def test_fixing_forgives_small_violation(directory, is_control, extra_cost, pattern):
    model_path = write_model(directory, is_control, extra_cost=extra_cost)
    job, fixed_job = solve_round_trip(directory, model_path, f"--relax-rows={pattern}")
    assert fixed_job["objective"] == pytest.approx(job["objective"], abs=1e-6)
    assert fixed_job["plan"]["violated_row_count"] == 1


def test_fixing_keeps_violation_of_repeating_decimal(directory):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format("", "x >= 1", "3000000 x <= 2999999"))
    job, fixed_job = solve_round_trip(directory, model_path, f"--relax-rows={PENALTY}")
    assert fixed_job["objective"] == pytest.approx(job["objective"], abs=1e-6)


def test_fixed_value_does_not_move_toward_violated_row(directory, is_control):
    model_path = directory / "model.lp"
    capacity = f"x <= {0.999 if is_control else 0.999999}"
    model_path.write_text(MODEL.format("+ unused", "1000 x >= 1000", capacity))
    job, fixed_job = solve_round_trip(directory, model_path, f"--relax-rows={PENALTY}")
    assert fixed_job["objective"] == pytest.approx(job["objective"], rel=2e-9)


def test_unreported_violation_does_not_discount_another(directory):
    model_path = directory / "model.lp"
    # The cost level spends the tolerance of the violation level on `demand_y`.
    model_path.write_text(
        "Minimize\n cost: y + unused\nSubject To\n demand_x: x >= 0.15\n demand_y: y >= 0.15\n"
        " capacity: 3e8 x <= 44999999\n demand_w: 3 w >= 3\n w <= 0.9\nEnd\n"
    )
    job, fixed_job = solve_round_trip(directory, model_path, "--relax-rows=demand*")
    expected = job["plan"]["total_violation"]
    assert fixed_job["plan"]["total_violation"] == pytest.approx(expected, rel=0, abs=1e-9)


def test_rounded_solution_of_another_solver_is_not_charged(directory):
    solution_path = directory / "other.sol"
    solution_path.write_text("=obj= 0.9999997\nx 0.9999997\n")
    options = [f"--relax-rows={PENALTY}", "--fix", solution_path]
    job = solve_model(directory, write_model(directory, is_control=False), *options)
    assert job["objective"] == pytest.approx(0.9999997, abs=1e-6)


def check_python_round_trip(solve):
    result = solve(relax_rows=[PENALTY])
    require(result.job.status == "optimal", result.job)
    fixed_result = solve(relax_rows=[PENALTY], fix=result.values.copy())
    assert fixed_result.job.objective == pytest.approx(result.job.objective, abs=1e-6)


def test_own_values_keep_small_violation(directory, is_control):
    model_path = write_model(directory, is_control)
    check_python_round_trip(lambda **options: shunter.solve(model_path, threads=1, **options))


def test_own_pulp_values_keep_small_violation(is_control):
    problem, coefficient = pulp.LpProblem("shortage"), get_coefficient(is_control)
    amount = problem.add_variable("amount%", 0)
    problem += amount
    problem += amount >= 1, "demand"
    problem += coefficient * amount <= coefficient - 1

    def solve(**options):
        solver = Shunter(msg=False, threads=1, **options)
        problem.solve(solver)
        return solver.result

    check_python_round_trip(solve)


def test_own_pyomo_values_keep_small_violation(is_control):
    model, coefficient = pyomo.ConcreteModel(), get_coefficient(is_control)
    model.amount = pyomo.Var(bounds=(0, None))
    model.cost = pyomo.Objective(expr=model.amount)
    model.demand = pyomo.Constraint(expr=model.amount >= 1)
    model.capacity = pyomo.Constraint(expr=coefficient * model.amount <= coefficient - 1)

    def solve(**options):
        solver = pyomo.SolverFactory("shunter")
        solver.solve(model, options={"threads": 1, **options})
        return solver.result

    check_python_round_trip(solve)
