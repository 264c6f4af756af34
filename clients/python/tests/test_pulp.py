"""These tests run with PuLP 3 and with PuLP 4."""

import pulp
import pytest

from shunter.pulp import Shunter
from shunter.pulp_model import IS_PULP_4, get_constraints
from shunter.solver import solve

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")


def add_variable(problem, *arguments, **options):
    return (problem.add_variable if IS_PULP_4 else pulp.LpVariable)(*arguments, **options)


def solve_problem(problem, solver):
    """Return the name that PuLP 4 has for the status."""
    outcome = problem.solve(solver)
    if IS_PULP_4:
        assert outcome.best_bound == solver.result.job.bound
        return outcome.status.name
    return {
        (pulp.LpStatusOptimal, pulp.LpSolutionOptimal): "Optimal",
        (pulp.LpStatusOptimal, pulp.LpSolutionIntegerFeasible): "GapLimit",
        (pulp.LpStatusInfeasible, pulp.LpSolutionInfeasible): "Infeasible",
    }[outcome, problem.sol_status]


def create_problem():
    problem = pulp.LpProblem("trains", pulp.LpMaximize)
    express = add_variable(problem, "express train", 0, None, pulp.LpInteger)
    local = add_variable(problem, "local", cat=pulp.LpBinary)
    balance = add_variable(problem, "balance")
    problem += 10 * express + local - balance + 100
    problem += 5 * express + 3 * local <= 16
    problem += balance >= express - 4.5
    return problem, [express, local, balance]


def test_values_and_objective_constant(location):
    problem, variables = create_problem()
    solver = Shunter(msg=False, **location)
    assert solver.available()
    assert solve_problem(problem, solver) == "Optimal"
    assert [variable.value() for variable in variables] == pytest.approx([3, 0, -1.5])
    assert pulp.value(problem.objective) == pytest.approx(131.5)
    assert solver.result.job.bound == pytest.approx(131.5)
    assert [row.slack for row in problem.constraints()] == pytest.approx([1, 0])


def test_warm_start_and_relaxation(location):
    problem, variables = create_problem()
    for variable in variables:
        variable.setInitialValue(1)
    solver = Shunter(msg=False, warmStart=True, **location)
    problem.solve(solver)
    assert solver.result.job.fields["start"]["outcome"] == "accepted"

    problem.solve(Shunter(msg=False, mip=False, **location))
    assert variables[0].value() == pytest.approx(3.2)


def test_infeasible_problem_clears_the_values(location):
    problem, variables = create_problem()
    problem.solve(Shunter(msg=False, **location))
    problem += variables[0] >= 4
    assert solve_problem(problem, Shunter(msg=False, **location)) == "Infeasible"
    assert variables[0].value() is None


def test_problem_without_an_objective():
    problem = pulp.LpProblem("feasibility")
    count = add_variable(problem, "count", cat=pulp.LpInteger)
    problem += 3 * count == -6
    assert solve_problem(problem, Shunter(msg=False, threads=1)) == "Optimal"
    assert count.value() == -2


@pytest.mark.parametrize(("set_type", "expected"), [(1, [0, 0, 2, 0]), (2, [0, 2, 2, 0])])
def test_special_ordered_set(location, set_type, expected):
    problem = pulp.LpProblem("sets", pulp.LpMaximize)
    # Two of the names are MPS keywords, and the last variable occurs only in the set.
    variables = [add_variable(problem, f"S{index}", 0, 2) for index in range(4)]
    problem += 3 * variables[0] + variables[1] + 4 * variables[2]
    weights = {variable: index + 1 for index, variable in enumerate(variables)}
    if IS_PULP_4:
        problem.add_sos_group(getattr(pulp._rustcore.SosKind, f"Sos{set_type}"), "set", weights)
    else:
        getattr(problem, f"sos{set_type}")["set"] = weights
    assert solve_problem(problem, Shunter(msg=False, **location)) == "Optimal"
    assert [variable.value() for variable in variables] == pytest.approx(expected)


def test_absolute_gap_ends_an_endless_search(location, endless_rows):
    problem = pulp.LpProblem("split")
    items = [add_variable(problem, f"item{index}", cat=pulp.LpBinary) for index in range(80)]
    slacks = [add_variable(problem, f"slack{index}", 0) for index in range(9)]
    problem += pulp.lpSum(slacks)
    for slack, weights in zip(slacks, endless_rows, strict=True):
        problem += pulp.lpDot(weights, items) + slack == sum(weights) // 2
    solver = Shunter(msg=False, gapAbs=2000, **location)
    assert solve_problem(problem, solver) == "GapLimit"
    assert 0 < pulp.value(problem.objective) - solver.result.job.bound <= 2000


def test_kept_files_and_log(location, tmp_path, monkeypatch, capfd):
    monkeypatch.chdir(tmp_path)
    problem, variables = create_problem()
    problem += (1 / 3) * variables[0] <= 7, "OBJ"
    problem.solve(Shunter(msg=False, keepFiles=True, logPath="solve.log", **location))
    assert capfd.readouterr().err == ""
    assert "131.5" in (tmp_path / "solve.log").read_text()
    assert repr(1 / 3) in (tmp_path / "trains-pulp.mps").read_text()
    assert solve("trains-pulp.mps", fix="trains-pulp.sol", **location).job.objective == 131.5


def test_copy_keeps_the_cluster(shared_cluster):
    solver = Shunter(msg=False, timeLimit=600, cluster=shared_cluster.file, name="copied").copy()
    create_problem()[0].solve(solver)
    options = shared_cluster.client.get_status(solver.result.job.job_id).fields["options"]
    assert (options["name"], options["time_limit"]) == ("copied", 600)


def test_conflict_relaxed_rows_and_change_penalty(location, tmp_path):
    problem, variables = create_problem()
    problem += variables[0] >= 4, "cover express"
    problem.solve(Shunter(msg=False, conflict=tmp_path / "rows.txt", **location))
    assert "cover_express" in (tmp_path / "rows.txt").read_text().split()
    solver = Shunter(msg=False, relax_rows="cover_*=20", **location)
    problem.solve(solver)
    assert [row["name"] for row in solver.result.job.plan["violated_rows"]] == ["cover_express"]
    assert pulp.value(problem.objective) == solver.result.job.plan["true_cost"] == 131.5

    problem, variables = create_problem()
    for variable in variables:
        variable.setInitialValue(1)
    problem.solve(Shunter(msg=False, warmStart=True, change_penalty=50, **location))
    assert [variable.value() for variable in variables] == pytest.approx([1, 1, -3.5])


@pytest.mark.parametrize(
    "name", ["a\tb", "a\nb", "a\xa0b", "a\u200bb", "$a", "#a", "*a", "'MARKER'", "a@2Db", 'a,"b']
)
def test_any_name_is_solved(location, name, tmp_path):
    problem = pulp.LpProblem(name)
    trains = add_variable(problem, name, 0, 9, pulp.LpInteger)
    crews = add_variable(problem, "crews", 0, 9, pulp.LpInteger)
    problem += trains + crews
    problem += trains + crews >= 7, name
    options = {"relax_rows": f"{name}=5", "violations": tmp_path / "rows.txt", **location}
    solver = Shunter(msg=False, fix={name: 2, "crews": 1}, **options)
    assert solve_problem(problem, solver) == "Optimal"
    assert (trains.value(), solver.result.values) == (2, {name: 2, "crews": 1})
    assert (tmp_path / "rows.txt").read_text() == f"{name} -4\n"


@pytest.mark.skipif(IS_PULP_4, reason="PuLP 4 has no extend")
def test_extend_keeps_spaces_in_constraint_names():
    problem, (express, _, _) = create_problem()
    problem.extend({"cover express": express >= 4, "cover_express": express >= 2})
    solver = Shunter(msg=False, threads=1, relax_rows="cover *=20")
    problem.solve(solver)
    assert [row["name"] for row in solver.result.job.plan["violated_rows"]] == ["cover express"]


def test_infeasible_solve_keeps_the_warm_start_for_a_retry():
    problem, variables = create_problem()
    for variable in variables:
        variable.setInitialValue(1)
    problem += variables[0] >= 4, "cover"
    options = {"msg": False, "threads": 1, "warmStart": True, "change_penalty": 50}
    assert solve_problem(problem, Shunter(**options)) == "Infeasible"
    problem.solve(Shunter(relax_rows="cover=1", **options))
    assert [variable.value() for variable in variables] == pytest.approx([1, 1, -3.5])


def test_explicit_start_overrides_the_warm_start():
    problem, variables = create_problem()
    for variable in variables:
        variable.setInitialValue(1)
    start = {"express_train": 2, "local": 0}
    problem.solve(Shunter(msg=False, threads=1, warmStart=True, start=start, change_penalty=50))
    assert [variable.value() for variable in variables[:2]] == [2, 0]


def test_fix_takes_numbers_and_variables_as_keys():
    problem = pulp.LpProblem("keys")
    first, second = add_variable(problem, "2", 0, 9), add_variable(problem, "crews", 0, 9)
    problem += first + second
    problem.solve(Shunter(msg=False, threads=1, fix={2: 3, second: 4}))
    assert (first.value(), second.value()) == (3, 4)


def test_options_are_in_the_options_dictionary():
    solver = Shunter(msg=False, gapRel=0.5, threads=1, warmStart=True, options=[])
    assert solver.toDict().items() >= {"gapRel": 0.5, "threads": 1, "warmStart": True}.items()
    solver.optionsDict["gapRel"] = 0.25
    create_problem()[0].solve(solver)
    assert solver.result.job.fields["options"]["gap"] == 0.25


def test_linear_program_gets_duals_and_reduced_costs():
    problem = pulp.LpProblem("hours", pulp.LpMaximize)
    trains, hours = (add_variable(problem, name, 0) for name in ("trains", "hours"))
    problem += 5 * trains + 2 * hours
    problem += 2 * trains + hours <= 7, "crew"
    problem.solve(Shunter(msg=False, threads=1))
    assert (get_constraints(problem)["crew"].pi, trains.dj, hours.dj) == (2.5, 0, -0.5)


def test_plan_beyond_cutoff_reaches_no_gap():
    problem = pulp.LpProblem("week")
    locos = add_variable(problem, "locos", 0, 2, pulp.LpInteger)
    problem += 40 * locos
    problem += locos >= 3, "power"
    solver = Shunter(msg=False, threads=1, relax_rows="power", cutoff=50)
    outcome = problem.solve(solver)
    assert (solver.result.job.status, locos.value()) == ("cutoff", 2)
    assert outcome.status.name == "Stopped" if IS_PULP_4 else outcome == pulp.LpStatusNotSolved
