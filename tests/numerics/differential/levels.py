"""Compares jobs that have objective levels with their exact lexicographic optimum."""

import argparse
import os
import sys
from collections.abc import Iterator
from dataclasses import dataclass, replace
from multiprocessing import Pool
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from gmpy2 import mpq

from differential.commands import Reply, run_shunter
from differential.lp_format import format_lp, format_terms, format_values
from differential.trials import CPU_SECONDS, VIOLATION_MARGIN
from generators.levels import Case, generate_case, get_family
from oracle.feasibility import RELATIVE_ROUNDING_ERROR
from oracle.levels import Level, LevelOptima, find_reference_optima, needs_allowances, replace_costs
from oracle.model import Rational, Values, parse_number
from oracle.mps import parse_values
from oracle.search import Result
from oracle.solve import Options, solve_model

#: The margin of a limit in a model with rounded numbers.
TIE_MARGIN = mpq("9.99e-7")
#: A difference of this relative size is another plan, and not the effect of a tolerance.
MATERIAL_DIFFERENCE = mpq("1e-3")
#: A long run skips a model for which the oracle needs more, or whose values binary64 cannot hold.
ORACLE_SECONDS, MAX_VALUE = 2, 10**15


@dataclass(frozen=True)
class Expectation:
    #: The least violation in the canonical model, and the optimum of the next level under it.
    leading: Result
    reference: LevelOptima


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


def create_options(case: Case) -> Options:
    tolerance = None if case.feasibility_tolerance is None else mpq(case.feasibility_tolerance)
    return Options(feasibility_tolerance=tolerance, relaxed_rows=case.relaxed_rows)


def compute_expectation(case: Case, timeout_seconds: float = 60) -> Expectation | None:
    """Returns `None` if a level has no optimum, or after `timeout_seconds` of processor time."""
    options = create_options(case)
    costs = {name: column.cost for name, column in case.model.columns.items()}
    model = replace_costs(case.model, case.levels[0].costs if case.levels else costs)
    leading = solve_model(model, options, timeout_seconds)
    try:
        reference = find_reference_optima(case.model, case.levels, options, timeout_seconds)
    except TimeoutError:
        return None
    return Expectation(leading, reference) if reference and leading.status == "optimal" else None


def compute_tolerance(value: Rational) -> Rational:
    return max(mpq("1e-6"), abs(value) / 10**9)


def has_rounded_number(case: Case) -> bool:
    """Returns whether a number of `case` has over 5 decimal places."""
    numbers: list[Rational] = []
    for level in case.levels:
        numbers += [*level.costs.values(), parse_number(level.absolute_tolerance)]
    for row in case.model.rows.values():
        numbers += [*row.terms.values(), row.lower, row.upper]
    for column in case.model.columns.values():
        numbers += [column.lower, column.upper]
    return any(number * 10**5 % 1 for number in numbers)


def list_leading_faults(case: Case, expected: Result, job: Reply) -> Iterator[str]:
    """Compares the results of the first searches with the optima of the canonical model."""
    objectives = [mpq(level["objective"]) for level in job.get("levels") or [job]]
    *violations, first_objective = objectives[: len(objectives) - len(case.levels)]
    least = expected.total_violation
    if abs(sum(violations) - least) > max(mpq("1e-9"), least / 10**9) * 1.001:
        yield f"the level violation has {float(sum(violations))}; expected {float(least)}"
    if not least and job["plan"] and job["plan"]["violated_row_count"]:
        yield f"a feasible model has violated_rows={job['plan']['violated_rows']}"
    assert expected.objective is not None
    # The limit of a positive violation can improve the next level.
    excess, tolerance = first_objective - expected.objective, compute_tolerance(expected.objective)
    if excess > tolerance or (not least and excess < -tolerance):
        yield f"a level has {float(first_objective)}; expected {float(expected.objective)}"


def compare_levels(
    case: Case, reference: LevelOptima, job: Reply, values: Values, is_tied: bool
) -> Iterator[str]:
    """Compares each level of the plan `values` with the exact lexicographic optimum."""
    violation = mpq((job["plan"] or {}).get("total_violation") or 0)
    levels = [Level({"": mpq(1)}), *case.levels]
    reported = [mpq(level["objective"]) for level in job.get("levels", [])[:-1]]
    # The job has no level `violation` if no point can violate a relaxed row.
    reported[:0] = [mpq(0)] * (len(levels) - len(reported))
    # A violation has the rounding error of its rows.
    rows = case.model.rows.values() if violation else []
    row_terms = [cost * values.get(name, 0) for row in rows for name, cost in row.terms.items()]
    for level, objective, optimum in zip(levels, reported, reference.objectives, strict=False):
        terms = [cost * values.get(name, 0) for name, cost in level.costs.items() if name]
        value = sum(terms) if terms else violation
        rounding_error = RELATIVE_ROUNDING_ERROR * sum(map(abs, terms or row_terms))
        # Behind a level that allowances have improved, the optimum can be worse than the reference.
        base = optimum if is_tied else max(objective, optimum)
        limit = base + level.compute_stated_tolerance(base) + compute_tolerance(base)
        if has_rounded_number(case):
            limit += VIOLATION_MARGIN if level is levels[0] else TIE_MARGIN
        if not reference.is_literal:
            # The reference has gained from every allowance, and the limit only from those it needs.
            limit += MATERIAL_DIFFERENCE * max(1, abs(base))
        if value > limit + 2 * rounding_error:
            yield f"the plan has {float(value)} at a level with the optimum {float(base)}"
        is_tied &= objective >= optimum - MATERIAL_DIFFERENCE * max(1, abs(optimum))
    optimum = reference.objectives[-1]
    if is_tied and job["objective"] > optimum + MATERIAL_DIFFERENCE * max(1, abs(optimum)):
        yield f"the last level has {job['objective']}; expected {float(optimum)}"


def list_plan_faults(case: Case, reference: LevelOptima, job: Reply, values: Values) -> list[str]:
    faults = list(compare_levels(case, reference, job, values, is_tied=True))
    is_feasible = not (job["plan"] or {}).get("total_violation")
    # Such a plan can be better at an earlier level than any in the numbers of the file.
    if (
        faults
        and reference.is_literal
        and needs_allowances(case.model, create_options(case), values, is_feasible)
    ):
        return list(compare_levels(case, reference, job, values, is_tied=False))
    return faults


def round_start(case: Case, values: Values, digit_count: int) -> Values:
    return {
        name: values[name]
        if column.is_integer
        else parse_number(f"{float(values[name]):.{digit_count}g}")
        for name, column in case.model.columns.items()
    }


def list_case_faults(directory: Path, case: Case, expected: Expectation, seed: int) -> list[str]:
    """Solves `case` without options, with a rounded start, and with an option that `seed` draws."""
    random, path, reference = Random(seed), directory / "result.sol", expected.reference
    digit_count, optimum = random.choice([12, 14, 15, 17]), reference.objectives[-1]
    integer_names = [name for name, column in case.model.columns.items() if column.is_integer]
    fixed_names = random.sample(integer_names, (len(integer_names) + 1) // 2)
    files = {
        "start.sol": round_start(case, expected.leading.values, digit_count),
        "level.sol": round_start(case, random.choice(reference.solutions), digit_count),
        "fixings.sol": {name: reference.solutions[-1][name] for name in fixed_names},
    }
    (directory / "model.lp").write_text(format_case(case))
    for name, file_values in files.items():
        (directory / name).write_text(format_values(file_values))
    arguments = ["solve", "model.lp", f"--solution={path}"]
    arguments += [f"--relax-rows={pattern}" for pattern in case.relaxed_rows]
    if case.feasibility_tolerance is not None:
        arguments.append(f"--feasibility-tolerance={case.feasibility_tolerance}")
    faults: list[str] = []

    def check_solve(*options: str, thread_count: int = 1) -> Reply:
        path.unlink(missing_ok=True)
        command = [*arguments, f"--threads={thread_count}", *options]
        job = run_shunter(directory, *command, cpu_seconds=CPU_SECONDS)
        if job["status"] != "optimal":
            faults.append(f"{options}: status={job['status']}, detail={job['detail']}")
            return job
        values = parse_values(path.read_text())
        if "--fix=fixings.sol" in options:
            # With a stated tolerance, the fixings can exclude the optimum of a level.
            fixed_options = replace(create_options(case), fixings=files["fixings.sol"])
            fixed_reference = find_reference_optima(case.model, case.levels, fixed_options)
            assert fixed_reference is not None
            found = list_plan_faults(case, fixed_reference, job, values)
        else:
            found = list_plan_faults(case, reference, job, values)
            found += list_leading_faults(case, expected.leading, job)
        faults.extend(f"{options}: {fault}" for fault in found)
        return job

    objective = check_solve().get("objective")
    if objective is None:
        return faults
    path.rename(directory / "own.sol")
    check_solve("--start=start.sol")
    worst_objective = max(mpq(objective), optimum)
    cutoff = float(worst_objective + MATERIAL_DIFFERENCE * max(1, abs(worst_objective)))
    variants = [
        ["--start=level.sol"],
        ["--start=own.sol", f"--cutoff={objective!r}"],
        [f"--cutoff={cutoff!r}"],
        *[["--fix=fixings.sol"]] * bool(fixed_names),
    ]
    check_solve(*random.choice(variants), thread_count=random.choice([1, 2]))
    return faults


def report_seed(seed: int) -> bool | None:
    """Returns whether the model of `seed` has a fault, or `None` if it has no exact optimum."""
    case = generate_case(seed)
    expected = compute_expectation(case, ORACLE_SECONDS)
    solutions = expected.reference.solutions if expected else []
    if not expected or any(abs(x) > MAX_VALUE for values in solutions for x in values.values()):
        return None
    with TemporaryDirectory() as directory:
        faults = list_case_faults(Path(directory), case, expected, seed)
    for fault in faults:
        print(f"{get_family(seed)} | {seed} | {fault}", flush=True)
    return bool(faults)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m differential.levels", description=__doc__)
    parser.add_argument("seeds", type=int, nargs="*", help="replaces the range")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1000)
    arguments = parser.parse_args()
    first_seed = arguments.first_seed
    seeds = arguments.seeds or range(first_seed, first_seed + arguments.seed_count)
    with Pool(2 * len(os.sched_getaffinity(0))) as pool:
        results = pool.map(report_seed, seeds, chunksize=1)
    failure_count, skipped_count = results.count(True), results.count(None)
    print(f"{len(seeds)} seeds, {skipped_count} without an exact optimum, {failure_count} failures")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
