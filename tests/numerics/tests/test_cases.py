"""Runs the regression cases of `cases/*.toml`. README.md describes their fields."""

import math
import shlex
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

import case_models
import pytest

from differential.commands import run_shunter
from differential.lp_format import format_values
from oracle.mps import parse_mps, parse_values

CASE_DIRECTORY = Path(__file__).parents[1] / "cases"
EXPECTED_FAILURE = pytest.mark.xfail.with_args(raises=AssertionError)
# The options that each step adds to those of the first solve.
STEP_OPTIONS = {
    "cutoff_at_optimum": "--cutoff={objective!r}",
    "cutoff_above_optimum": "--cutoff={worse_objective!r}",
    "fix_solution": "--fix=own.sol",
    "fix_integers": "--fix=own_integers.sol",
    "start": "--start=own.sol",
    "start_with_cutoff": "--start=own.sol --cutoff={objective!r}",
}


@dataclass(frozen=True)
class Case:
    description: str
    model: str = "model.lp"
    text: str = ""
    generator: str = ""
    parameters: dict = field(default_factory=dict)
    setup: str = ""
    files: dict = field(default_factory=dict)
    options: str = ""
    thread_count: int = 1
    cpu_seconds: int = 50
    repeat_count: int = 1
    status: str = ""
    detail: str = ""
    objective: float | None = None
    tolerance: float | None = None
    max_objective: float | None = None
    bound: float | None = None
    solution_count: int | None = None
    max_node_count: int | None = None
    plan: dict = field(default_factory=dict)
    values: dict = field(default_factory=dict)
    checks: list = field(default_factory=list)
    steps: list = field(default_factory=list)
    neutral_options: list = field(default_factory=list)
    known_issue: dict | None = None


def load_cases():
    for path in sorted(CASE_DIRECTORY.glob("*.toml")):
        for name, fields in tomllib.loads(path.read_text()).items():
            variants = fields.pop("variants", [{}])
            for index, variant in enumerate(variants):
                case = Case(**fields | variant)
                issue = case.known_issue
                marks = [EXPECTED_FAILURE(**issue)] if issue else []
                yield pytest.param(case, id=f"{name}-{index}" if variant else name, marks=marks)


def prepare_directory(directory, case):
    (directory / "data").symlink_to(CASE_DIRECTORY / "data")
    files = dict(case.files)
    if case.generator:
        files[case.model] = getattr(case_models, case.generator)(**case.parameters)
    elif case.text:
        files[case.model] = case.text.format(**case.parameters)
    if isinstance(files.get(case.model), tuple):
        files[case.model], point = files[case.model]
        files["planted.sol"] = format_values(point)
    for name, text in files.items():
        (directory / name).write_text(text)
    if case.setup:
        run_shunter(directory, *shlex.split(case.setup))


def solve_case(directory, case, options):
    arguments = [case.model, f"--threads={case.thread_count}", *shlex.split(options)]
    return run_shunter(directory, "solve", *arguments, cpu_seconds=case.cpu_seconds)


def approximate_objective(case, objective):
    tolerance = max(1e-6, 1e-9 * abs(objective)) if case.tolerance is None else case.tolerance
    return pytest.approx(objective, rel=0, abs=tolerance)


def get_sign(job):
    return -1 if job["model"]["is_maximization"] else 1


def assert_verdict(directory, case, solution, feasible=True, **expected):
    verdict = run_shunter(directory, "check", case.model, solution)
    assert verdict["feasible"] == feasible, verdict
    verdict["canonical_violations"] = [entry["name"] for entry in verdict["canonical_violations"]]
    assert {name: verdict[name] for name in expected} == expected


def assert_result(case, job):
    assert job["status"] in case.status.split("|"), job
    assert job["status"] != "cutoff" or job["objective"] is None
    assert case.detail in (job["detail"] or "")
    if case.objective is not None:
        assert job["objective"] == approximate_objective(case, case.objective)
    if case.max_objective is not None:
        assert job["bound"] is None or job["bound"] <= case.max_objective
        assert job["status"] != "optimal" or job["objective"] <= case.max_objective
    if job["status"] == "optimal":
        sign = get_sign(job)
        assert sign * job["bound"] <= sign * job["objective"]
        if case.objective is not None:
            assert sign * (job["bound"] - case.objective) <= math.ulp(case.objective)
    assert case.bound is None or job["bound"] == case.bound
    assert case.solution_count == job.get("solution_count")
    assert case.max_node_count is None or job["node_count"] <= case.max_node_count
    assert {name: job["plan"][name] for name in case.plan} == pytest.approx(case.plan, rel=1e-9)


def write_own_integers(directory, case, values):
    run_shunter(directory, "convert", case.model, "converted.mps")
    columns = parse_mps((directory / "converted.mps").read_text()).columns
    fixings = {name: values.get(name, 0) for name, column in columns.items() if column.is_integer}
    (directory / "own_integers.sol").write_text(format_values(fixings))


def assert_same_answer(directory, case, first_job, options):
    job = solve_case(directory, case, f"{case.options} {options}")
    assert job["status"] == first_job["status"], (options, job)
    cost = job["plan"]["true_cost"] if "--relax-rows" in options else job["objective"]
    assert cost == approximate_objective(case, first_job["objective"]), options
    assert case.max_node_count is None or job["node_count"] <= case.max_node_count
    assert "--start=own.sol" not in options or job["start"]["outcome"] != "ignored"


def assert_own_solution(directory, case, job):
    values = parse_values((directory / "own.sol").read_text())
    actual = {name: float(values.get(name, 0)) for name in case.values}
    assert actual == pytest.approx(case.values, rel=0, abs=1.1e-8)
    if not job["plan"] or not job["plan"]["violated_row_count"]:
        assert_verdict(directory, case, "own.sol")
    if "fix_integers" in case.steps:
        write_own_integers(directory, case, values)
    objective, sign = job["objective"], get_sign(job)
    for step in case.steps:
        if step == "start_without_search":
            restarted = solve_case(directory, case, "--start=own.sol --time-limit=0")
            assert restarted["objective"] == approximate_objective(case, objective)
        elif step == "cutoff_below_optimum":
            limited = solve_case(directory, case, f"--cutoff={objective - sign * 0.05!r}")
            assert (limited["status"], limited["objective"]) == ("cutoff", None)
        else:
            options = STEP_OPTIONS[step].format(
                objective=objective, worse_objective=objective + sign
            )
            assert_same_answer(directory, case, job, options)


@pytest.mark.parametrize("case", list(load_cases()))
def test_case(tmp_path, case):
    assert case.status or case.checks
    prepare_directory(tmp_path, case)
    for check in case.checks:
        assert_verdict(tmp_path, case, **check)
    for _ in range(case.repeat_count if case.status else 0):
        job = solve_case(tmp_path, case, f"{case.options} --solution=own.sol")
        assert_result(case, job)
        if case.steps or job.get("objective") is not None:
            assert_own_solution(tmp_path, case, job)
        for options in case.neutral_options:
            assert_same_answer(tmp_path, case, job, options)
