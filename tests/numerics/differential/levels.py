"""Compares jobs that have objective levels with the exact optimum of their first level."""

from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from random import Random

from gmpy2 import mpq

from differential.commands import Reply, run_shunter
from differential.lp_format import format_lp, format_terms, format_values
from differential.trials import CPU_SECONDS
from generators.levels import Case, Level
from oracle.feasibility import RELATIVE_ROUNDING_ERROR
from oracle.model import Model, Rational, Values, parse_number
from oracle.mps import parse_values
from oracle.search import Result
from oracle.solve import Options, solve_model


def format_case(case: Case) -> str:
    lines = format_lp(replace(case.model, constant=mpq(0))).splitlines()
    if case.levels:
        header = ["Minimize multi-objectives"]
        for index, level in enumerate(case.levels):
            tolerances = f"AbsTol={level.absolute_tolerance} RelTol={level.relative_tolerance}"
            header += [
                f" level{index}: Priority={9 - index} {tolerances}",
                format_terms(level.costs),
            ]
        lines[:2] = [*header, " cost: Priority=0", lines[1].removeprefix(" cost:")]
    return "\n".join([*lines, ""])


def replace_costs(model: Model, costs: Values) -> Model:
    columns = {name: replace(x, cost=costs.get(name, mpq(0))) for name, x in model.columns.items()}
    return replace(model, columns=columns, constant=mpq(0))


def solve_leading_levels(case: Case) -> Result:
    """Returns the least violation, and the optimum of the first level of the file under it."""
    costs = {name: column.cost for name, column in case.model.columns.items()}
    model = replace_costs(case.model, case.levels[0].costs if case.levels else costs)
    tolerance = None if case.feasibility_tolerance is None else mpq(case.feasibility_tolerance)
    return solve_model(
        model, Options(feasibility_tolerance=tolerance, relaxed_rows=case.relaxed_rows)
    )


def compute_tolerance(value: Rational) -> Rational:
    return max(mpq("1e-6"), abs(value) / 10**9)


def list_level_faults(level: Level, objective: Rational, values: Values) -> Iterator[str]:
    terms = [cost * values.get(name, 0) for name, cost in level.costs.items()]
    relative_tolerance = parse_number(level.relative_tolerance) * abs(objective)
    tolerance = max(parse_number(level.absolute_tolerance), relative_tolerance)
    rounding_error = RELATIVE_ROUNDING_ERROR * sum(map(abs, terms))
    if sum(terms) > objective + tolerance + compute_tolerance(objective) + rounding_error:
        yield f"the plan has {float(sum(terms))} at a level with objective={float(objective)}"


def list_job_faults(case: Case, expected: Result, job: Reply, values: Values) -> Iterator[str]:
    if job["status"] != "optimal":
        yield f"status={job['status']}, detail={job['detail']}"
        return
    objectives = [mpq(level["objective"]) for level in job["levels"] or [job]]
    *violations, first_objective = objectives[: len(objectives) - len(case.levels)]
    least = expected.total_violation
    if abs(sum(violations) - least) > max(mpq("1e-9"), least / 10**9) * 1.001:
        yield f"the level violation has {float(sum(violations))}; expected {float(least)}"
    if not least and job["plan"] and job["plan"]["violated_row_count"]:
        yield f"a feasible model has violated_rows={job['plan']['violated_rows']}"
    assert expected.objective is not None
    # The margin of a positive violation can improve the next level.
    excess, tolerance = first_objective - expected.objective, compute_tolerance(expected.objective)
    if excess > tolerance or (not least and excess < -tolerance):
        yield f"a level has {float(first_objective)}; expected {float(expected.objective)}"
    for level, objective in zip(case.levels, objectives[len(violations) :], strict=False):
        yield from list_level_faults(level, objective, values)


def list_case_faults(directory: Path, case: Case, expected: Result, seed: int) -> list[str]:
    """Solves `case` without a start, and with the rounded values of `expected` as one."""
    digit_count, path = Random(seed).choice([12, 14, 15, 17]), directory / "result.sol"
    start = {
        name: value if column.is_integer else parse_number(f"{float(value):.{digit_count}g}")
        for (name, column), value in zip(
            case.model.columns.items(), expected.values.values(), strict=False
        )
    }
    (directory / "model.lp").write_text(format_case(case))
    (directory / "start.sol").write_text(format_values(start))
    arguments = ["solve", "model.lp", "--threads=1", f"--solution={path}"]
    arguments += [f"--relax-rows={pattern}" for pattern in case.relaxed_rows]
    if case.feasibility_tolerance is not None:
        arguments.append(f"--feasibility-tolerance={case.feasibility_tolerance}")
    faults: list[str] = []
    for options in [], ["--start=start.sol"]:
        path.unlink(missing_ok=True)
        job = run_shunter(directory, *arguments, *options, cpu_seconds=CPU_SECONDS)
        values = parse_values(path.read_text()) if path.exists() else {}
        faults += [f"{options}: {fault}" for fault in list_job_faults(case, expected, job, values)]
    return faults
