import gzip
import json
import pickle
from pathlib import Path

import pyomo.environ as pyo
import pyomo.kernel as kernel
import pytest
from pyomo.opt import check_available_solvers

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
    with pytest.warns(UserWarning, match="slack"):
        solver.solve(model, logfile=log_file, suffixes=["slack"], **options)
    output, log = capfd.readouterr()
    assert log == log_file.read_text()
    for expected in ["Time", "Gap", "0%", "131.5", "Start: accepted", "Status: optimal"]:
        assert expected in log
    (model_file,) = tmp_path.glob("*/model.mps")
    assert str(model_file.parent) in output and "seconds required for solver" in output


def test_executable_selects_the_binary(monkeypatch):
    binary = Path(find_binary())
    monkeypatch.setenv("SHUNTER_BINARY", "missing-binary")
    assert not pyo.SolverFactory("shunter").available()
    assert pyo.SolverFactory("shunter", executable=binary).available()
    results = pyo.SolverFactory("shunter", threads=1).solve(create_model(), executable=binary)
    pyo.assert_optimal_termination(results)


def test_explicit_start_overrides_the_warm_start():
    model = create_model()
    model.trains.set_values({"express train": 1, "local": 1})
    start = {"trains(express_train)": 2, "trains(local)": 0}
    pyo.SolverFactory("shunter", start=start, change_penalty=50).solve(model, warmstart=True)
    assert list_values(model)[:2] == [2, 0]


def test_any_name_is_solved():
    """Each name is a scalar variable, an indexed one, an index, a constraint and a set member."""
    names = ["2nd", "inf", "Infinity", "nan", "free", "end", "st", "bounds", "general", "max"]
    names += ["abs", "e1", "S1", "sos", "a(", "a)", "(a)", "a\nb", "@1@", "x" * 5000, "\ud800"]
    names += ["\u1e69", "s\u0323\u0307", "*\\\n"]
    characters = [*range(0x2000, 0x2070), *range(0x2200, 0x2300), *range(0xFF00, 0xFF20)]
    names += [chr(code) for code in [*characters, 0x34F, 0x1680, 0x3000, 0x3164, 0xFE0F, 0xFEFF]]
    for is_indexed in (False, True):
        model = pyo.ConcreteModel(name="week *\\\n1")
        model.item = pyo.Var(names, within=pyo.Integers, bounds=(2, 9))
        variables = list(model.item.values())
        model.rows = pyo.Block()
        for name in names:
            variable = pyo.Var(*[[1]] * is_indexed, within=pyo.Integers, bounds=(0, 9))
            model.add_component(name, variable)
            variables.append(variable[1 if is_indexed else None])
            model.rows.add_component(name, pyo.Constraint(expr=variables[-1] >= 2))
        model.cost = pyo.Objective(expr=sum(variables))
        solver = pyo.SolverFactory("shunter", threads=1)
        solver.solve(model)
        assert {variable.value for variable in variables} == {2}
        solver.solve(model, options={"fix": dict.fromkeys(solver.result.values, 3)})
        assert {variable.value for variable in variables} == {3}


def test_fixed_variables_are_columns():
    model = create_model()
    model.bonus = pyo.Var(within=pyo.Binary)
    model.bonus.fix(1)
    model.trains["local"].fix(0.5, skip_validation=True)
    model.profit.expr += model.bonus * model.trains["express train"]
    solver = pyo.SolverFactory("shunter", threads=1)
    solver.solve(model)
    expected = {"trains(express_train)": 2, "trains(local)": 0.5, "balance": -2.5, "fee": 100}
    assert solver.result.values == expected | {"bonus": 1, "ONE_VAR_CONSTANT": 1}
    assert (solver.result.job.objective, solver.result.job.warnings) == (125, [])
    with pytest.raises(shunter.ShunterError, match="bonus"):
        solver.solve(model, options={"fix": {"bonus": 0}})


def test_start_without_the_fixed_variables_is_the_reference(tmp_path):
    model, start_file = create_model(), tmp_path / "start.sol"
    start_file.write_text("=obj= 0\nONE_VAR_CONSTANT 1\ntrains(express_train) 1\ntrains(local) 1\n")
    solver = pyo.SolverFactory("shunter", threads=1, start=start_file, change_penalty=50)
    solver.solve(model, options={"match_labels": True})
    assert list_values(model)[:2] == [1, 1]


def test_set_member_in_no_row_separates_its_neighbors():
    model = pyo.ConcreteModel()
    model.flow = pyo.Var(range(3), within=pyo.Integers, bounds=(0, 2))
    model.cost = pyo.Objective(expr=-3 * model.flow[0] - 4 * model.flow[2])
    model.choice = pyo.SOSConstraint(var=model.flow, sos=2)
    pyo.SolverFactory("shunter", threads=1).solve(model)
    assert (model.flow[0].value, model.flow[2].value) == (0, 2)


@pytest.mark.parametrize(
    ("patterns", "expected_indices"),
    [
        ("cover[*1]", ["ICE 1", "ICE-1", "a=1"]),
        ("cover[ICE *]", ["ICE 1"]),
        ("cover[08:*]", ["08:15"]),
        ("cover['08:15']", ["08:15"]),
        ("cover[a=1]", ["a=1"]),
        ([f"cover[{index}]=2" for index in range(2, 3000, 2)], list(range(2, 3000, 2))),
    ],
)
def test_patterns_match_constraint_names(patterns, expected_indices):
    model = pyo.ConcreteModel()
    indices = ["ICE 1", "ICE-1", "08:15", "a=1", *range(2, 3000, 2)]
    model.runs = pyo.Var(indices, within=pyo.Binary)
    model.cover = pyo.Constraint(indices, rule=lambda model, index: model.runs[index] >= 1)
    model.cost = pyo.Objective(expr=3 * sum(model.runs.values()))
    patterns = f"{patterns}=2" if isinstance(patterns, str) else patterns
    pyo.SolverFactory("shunter", threads=1, relax_rows=patterns).solve(model)
    assert [index for index in indices if model.runs[index].value == 0] == expected_indices


@pytest.mark.parametrize("pattern", ["cover[", "cover[ICE_1]", "runs", "cover]]", "", "a..b'"])
def test_pattern_without_a_match_is_refused(pattern):
    with pytest.raises(shunter.ShunterError, match="no row matches"):
        pyo.SolverFactory("shunter", relax_rows=[pattern]).solve(create_shortage_model())


def solve_week(costs, **options):
    """Select one duty of `costs`, and return its index and the result."""
    model = pyo.ConcreteModel()
    model.duty = pyo.Var(list(costs), within=pyo.Binary)
    model.cost = pyo.Objective(expr=sum(cost * model.duty[key] for key, cost in costs.items()))
    model.cover = pyo.Constraint(expr=sum(model.duty.values()) == 1)
    solver = pyo.SolverFactory("shunter", **options)
    solver.solve(model)
    return next(key for key in costs if model.duty[key].value == 1), solver.result


@pytest.mark.parametrize("option", ["start", "start_copy", "start_file", "start_job"])
def test_start_matches_after_a_label_collision_changes(shared_cluster, tmp_path, option):
    def replan(first_costs, second_costs):
        _, result = solve_week(first_costs, cluster=shared_cluster.file)
        path = tmp_path / "start.csv.gz"
        text = "".join(f'"{label}";{value:g}\n' for label, value in result.values.items())
        path.write_bytes(gzip.compress(text.encode()))
        start = {
            "start": {"start": json.loads(json.dumps(result.values))},
            "start_copy": {"start": dict(result.values)},
            "start_file": {"start": path},
            "start_job": {"start_job": result.job.job_id},
        }[option]
        return solve_week(second_costs, cluster=shared_cluster.file, change_penalty=100, **start)[0]

    assert replan({"ICE 1": 10, "ICE-1": 30, "RE 7": 20}, {"ICE 1": 10, "RE 7": 9}) == "ICE 1"
    weeks = {"ICE-1": 10, "RE 7": 20}, {"ICE 1": 10, "ICE-1": 30, "RE 7": 9}
    if option in ("start_copy", "start_job"):
        assert replan(*weeks) == "ICE-1"
    else:
        with pytest.raises(shunter.ShunterError, match=r"ambiguous label duty\(ICE_1\)"):
            replan(*weeks)


@pytest.mark.parametrize(("hours", "expected_count"), [(0, 7), (2.5, 4), (3.5, 1), (4.5, 0)])
def test_count_with_a_fixed_continuous_variable(hours, expected_count):
    model = pyo.ConcreteModel()
    model.duty, model.hours = pyo.Var(range(3), within=pyo.Binary), pyo.Var()
    model.cost = pyo.Objective(expr=model.hours + 5)
    model.limit = pyo.Constraint(expr=1.5 * sum(model.duty.values()) + model.hours <= 4)
    solver = pyo.SolverFactory("shunter", threads=1, count=True)
    with pytest.raises(shunter.ShunterError, match="hours is continuous"):
        solver.solve(model)
    solver.solve(model, options={"fix": {"hours": hours}})
    assert solver.result.job.solution_count == expected_count


def test_constraints_with_equal_names_are_solved_and_relaxed():
    class Train:
        def __init__(self, demand):
            self.demand = demand

        def __str__(self):
            return "ICE"

    trains, model = [Train(2), Train(5), Train(4)], pyo.ConcreteModel()
    model.crews = pyo.Var(within=pyo.NonNegativeIntegers)
    model.cost = pyo.Objective(expr=model.crews)
    model.cover = pyo.Constraint(trains, rule=lambda model, train: model.crews >= train.demand)
    assert {constraint.name for constraint in model.cover.values()} == {"cover[ICE]"}
    solver = pyo.SolverFactory("shunter", threads=1)
    solver.solve(model)
    assert model.crews.value == 5
    model.crews.setub(3)
    solver.solve(model, options={"relax_rows": "cover[ICE]"})
    rows = solver.result.job.plan["violated_rows"]
    assert [(row["name"], row["limit"]) for row in rows] == [("cover[ICE]", 5), ("cover[ICE]", 4)]
    model.extra = pyo.Var(trains, within=pyo.Binary)
    model.limit = pyo.Constraint(expr=sum(model.extra.values()) <= 1)
    with pytest.raises(shunter.ShunterError, match=r"3 variables have the name extra\[ICE\]"):
        solver.solve(model)


@pytest.mark.parametrize("option", ["start", "fix"])
def test_returned_values_match_by_name(option):
    for first, other in [("ICE 1", "ICE-1"), ("ICE-1", "ICE 1")]:
        values = pickle.loads(
            pickle.dumps(solve_week({first: 10, "RE 7": 20}, threads=1)[1].values)
        )
        assert values == {"duty(ICE_1)": 1}
        options = {
            "threads": 1,
            option: values,
            "change_penalty": 100 if option == "start" else None,
        }
        assert solve_week({other: 8, first: 10, "RE 7": 9}, **options)[0] == first
        values["duty(S_2)"] = 1
        assert solve_week({other: 10, "RE 7": 9, "S 2": 20}, **options)[0] == "S 2"


def test_zeros_of_returned_values_are_part_of_the_reference():
    values = solve_week({"ICE 1": 10, "RE 7": 20}, threads=1)[1].values
    # The move saves 3, and changes two variables.
    options = {"threads": 1, "start": values, "change_penalty": 2}
    assert solve_week({"ICE 1": 10, "RE 7": 7}, **options)[0] == "ICE 1"


def test_label_without_its_name_draws_a_warning(shared_cluster, recwarn, tmp_path):
    location = {"cluster": shared_cluster.file}
    _, result = solve_week({"ICE 1": 10, "RE7": 20}, **location)
    for start in result.values, {"duty(RE7)": 1}:
        solve_week({"ICE-1": 10, "RE7": 9}, start=start, **location)
    solve_week({"ICE 1": 10, "RE7": 9}, start_job=result.job.job_id, **location)
    assert not [warning for warning in recwarn if warning.category is UserWarning]
    path = tmp_path / "without_keys.lp"
    path.write_text("max\n duty(ICE_1)\nst\n duty(ICE_1) <= 1\nbinary\n duty(ICE_1)\nend\n")
    job_id = shunter.solve(path, **location).job.job_id
    message, costs = r"duty\(ICE_1\) is taken as duty\[ICE-1\]", {"ICE-1": 10, "RE7": 9}
    options = {"change_penalty": 100, **location}
    with pytest.warns(UserWarning, match=message):
        assert solve_week(costs, start={"duty(ICE_1)": 1}, **options)[0] == "ICE-1"
    with pytest.warns(UserWarning, match=r"duty\(ICE_1\) is not taken as duty\[ICE-1\]"):
        duty, result = solve_week(costs, start_job=job_id, **location)
    assert (duty, result.job.fields["start"]["match"]["unknown_name_count"]) == ("RE7", 1)
    with pytest.raises(shunter.ShunterError, match=message):
        solve_week(costs, start_job=job_id, **options)
    assert solve_week(costs, start_job=job_id, match_labels=True, **options)[0] == "ICE-1"


def test_fixed_continuous_variables_serve_as_coefficients_and_sides():
    model = pyo.ConcreteModel()
    model.data, model.spare = pyo.Var(range(7), bounds=(0, 1)), pyo.Var(within=pyo.Binary)
    model.data.fix(2, skip_validation=True)
    model.spare.fix(0.99999999, skip_validation=True)
    price, divisor, exponent, limit, condition, stock, fee = model.data.values()
    model.trains = pyo.Var(within=pyo.Integers)
    model.rent = pyo.Expression(expr=3 * (model.trains * price + fee))
    model.cost = pyo.Objective(expr=model.rent + pyo.Expr_if(condition >= 1, 5, 0))
    model.demand = pyo.Constraint(expr=model.trains / divisor + stock >= 2**exponent)
    model.reserve = pyo.Constraint(expr=model.trains + model.spare >= 5)
    model.fleet = pyo.Constraint(expr=pyo.inequality(limit, model.trains, 9))
    solver = pyo.SolverFactory("shunter", threads=1)
    solver.solve(model)
    assert (model.trains.value, solver.result.job.objective) == (4, 35)
    assert {(item.fixed, item.value, item.ub) for item in model.data.values()} == {(True, 2, 1)}
    assert (model.spare.fixed, model.spare.value) == (True, 0.99999999)


@pytest.mark.parametrize("pattern", ["cover*", "cover"])
def test_kernel_model_has_starts_sets_and_relaxed_rows(pattern):
    model = kernel.block()
    model.crews = kernel.variable_list(
        kernel.variable(domain_type=kernel.IntegerSet, lb=0, ub=2, value=0) for _ in range(2)
    )
    model.reserve = kernel.variable(value=1.0, fixed=True)
    model.cost = kernel.objective(model.crews[0] + 2 * model.crews[1])
    model.cover = kernel.constraint_dict(
        early=kernel.constraint(sum(model.crews) + model.reserve >= 4)
    )
    model.fleet = kernel.linear_constraint(
        variables=list(model.crews), coefficients=[1, 1], lb=0, ub=9
    )
    model.choice = kernel.sos1(model.crews)
    solver = pyo.SolverFactory("shunter", threads=1, relax_rows=f"{pattern}=100")
    results = solver.solve(model, warmstart=True, load_solutions=False)
    model.load_solution(results.solution(0))
    assert [item.value for item in model.crews] == [2, 0]
    assert solver.result.job.fields["start"]["outcome"] == "accepted"
    assert [row["name"] for row in solver.result.job.plan["violated_rows"]] == ["cover[early]"]


def test_fixed_variable_is_a_constant_of_its_rows():
    model = pyo.ConcreteModel()
    model.limit = pyo.Param(mutable=True)
    model.share, model.flow = pyo.Var(bounds=(0, model.limit)), pyo.Var()
    model.share.fix(0, skip_validation=True)
    model.cost = pyo.Objective(expr=model.flow)
    model.demand = pyo.Constraint(expr=model.flow + 1e20 * model.share >= 2.001)
    pyo.SolverFactory("shunter", threads=1).solve(model)
    assert model.flow.value == 2.001


def test_solver_interface_of_pyomo():
    assert check_available_solvers("shunter") == ["shunter"]
    solver = pyo.SolverFactory("shunter", solver_io="lp")
    assert len(solver.version()) == 4 and solver.version() >= (0, 2)
    assert solver.has_capability("sos2") and not solver.has_capability("quadratic_objective")
    solver.solve(create_model(), solver_io="lp", options_string="threads=1 cutoff=1e6")
    assert solver.result.job.status == "cutoff"


def test_import_suffixes_get_duals_and_reduced_costs():
    model = pyo.ConcreteModel()
    model.trains, model.hours = pyo.Var(within=pyo.NonNegativeIntegers), pyo.Var(bounds=(0, None))
    model.profit = pyo.Objective(expr=5 * model.trains + 2 * model.hours, sense=pyo.maximize)
    model.crew = pyo.Constraint(expr=(1, 2 * model.trains + model.hours, 7))
    model.dual, model.rc = (pyo.Suffix(direction=pyo.Suffix.IMPORT) for _ in range(2))
    pyo.SolverFactory("shunter").solve(model, options={"threads": 1})
    assert (model.dual[model.crew], model.rc[model.trains], model.rc[model.hours]) == (2, 1, 0)
