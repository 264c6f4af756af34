"""One solve of the binary, and the promises that its result has to keep."""

import math
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass, field, replace
from pathlib import Path

from gmpy2 import mpq

from differential.commands import Reply, run_shunter
from differential.lp_format import format_lp, format_number, format_values
from oracle.allowances import build_canonical_model
from oracle.feasibility import RELATIVE_ROUNDING_ERROR, find_violations
from oracle.model import Model, Rational, Values, parse_finite_number
from oracle.mps import parse_values
from oracle.relaxation import match_penalties
from oracle.search import Result
from oracle.solve import Options, build_penalized_model, is_decided_by_check, solve_model

CPU_SECONDS = 10
#: Above the margin of the limit of a violation, 4.9e-10.
VIOLATION_MARGIN = mpq("5e-10")
AUDIT_CHECKER = Path(__file__).resolve().parents[2] / "audit/check_audit.py"


class Mismatch(Exception):
    """Its arguments are a category without numbers, and a description."""


def format_option(name: str, number: Rational | None) -> list[str]:
    return [] if number is None else [f"--{name}={format_number(number)}"]


@dataclass(frozen=True)
class Trial:
    """Only `model` and `options` determine the answer."""

    model: Model
    options: Options = field(default_factory=Options)
    thread_count: int = 1
    start: Values = field(default_factory=dict)
    # A cutoff that admits the optimum.
    neutral_cutoff: float | None = None
    # Columns without a cost, and rows that exclude no point of `model`.
    padding: Model = field(default_factory=Model)
    settings: tuple[str, ...] = ()
    pool_size: int | None = None
    # Whether the independent checker has to confirm the job's export.
    is_audited: bool = False

    def write_files(self, directory: Path) -> list[str]:
        """Returns the arguments of the solve, whose working directory is `directory`."""
        model, options = self.model, self.options
        columns, rows = model.columns | self.padding.columns, model.rows | self.padding.rows
        padded_model = Model(columns, rows, model.ordered_sets, model.constant, model.sign)
        (directory / "model.lp").write_text(format_lp(padded_model))
        arguments = ["solve", "model.lp", f"--threads={self.thread_count}"]
        for name, values in [("fix", options.fixings), ("start", options.reference or self.start)]:
            if values:
                (directory / f"{name}.sol").write_text(format_values(values))
                arguments.append(f"--{name}={name}.sol")
        arguments += format_option("feasibility-tolerance", options.feasibility_tolerance)
        arguments += format_option("change-penalty", options.change_penalty)
        arguments += format_option("cutoff", options.cutoff)
        arguments += format_option("cutoff", self.neutral_cutoff)
        arguments += [f"--relax-rows={pattern}" for pattern in options.relaxed_rows]
        arguments += [f"--pool-size={self.pool_size}"] * bool(self.pool_size)
        arguments += [f"--set={setting}" for setting in self.settings]
        arguments += ["--audit", "--data-dir=job"] * self.is_audited
        return arguments + ["--count"] * options.is_counting


def compute_optimality_tolerance(trial: Trial, objective: Rational) -> Rational:
    """Includes the error of printing `objective` in binary64."""
    model, _ = build_penalized_model(trial.model, trial.options)
    columns = [column for column in model.columns.values() if column.cost]
    is_integral = all(column.is_integer and column.cost % 1 == 0 for column in columns)
    if (
        is_integral
        and abs(objective) < 2**53
        and (model.sign * objective - model.constant) % 1 == 0
    ):
        return 2 * mpq(math.ulp(abs(objective) + abs(model.constant))) * bool(objective % 1)
    return max(mpq("1e-6"), abs(objective) / 10**9) + mpq(math.ulp(objective))


def check_answer(trial: Trial, expected: Result, job: Reply) -> None:
    statuses = {expected.status}
    if expected.status == "infeasible" and trial.neutral_cutoff is not None:
        statuses.add("cutoff")
    fields = ("status", "objective", "bound", "solution_count", "detail")
    actual = {name: job[name] for name in fields if job.get(name) is not None}
    value = expected.solution_count if expected.objective is None else float(expected.objective)
    description = f"expected {expected.status} {value}; actual {actual}"
    if job["status"] not in statuses:
        raise Mismatch(f"{job['status']} instead of {expected.status}", description)
    if expected.status == "counted" and int(job["solution_count"]) != expected.solution_count:
        raise Mismatch("wrong count", description)
    if expected.objective is None:
        return
    sign, tolerance = trial.model.sign, compute_optimality_tolerance(trial, expected.objective)
    excess = sign * (parse_finite_number(job["objective"]) - expected.objective)
    if excess > tolerance:
        raise Mismatch("objective worse than the optimum", description)
    # The least violation has an optimality tolerance too, from which the cost may gain.
    has_levels = None in match_penalties(trial.model, trial.options.relaxed_rows).values()
    if excess < -tolerance and not (has_levels and expected.total_violation):
        raise Mismatch("objective better than the optimum", description)
    if sign * job["bound"] > sign * job["objective"]:
        raise Mismatch("bound passes the objective", description)
    if sign * (mpq(job["bound"]) - expected.objective) > math.ulp(
        abs(expected.objective) + abs(trial.model.constant)
    ):
        raise Mismatch("bound passes the optimum", description)


def check_solution(directory: Path, trial: Trial, expected: Result, job: Reply) -> Values:
    """Returns the values of the solution file."""
    model, options = trial.model, trial.options
    file_values = parse_values((directory / "result.sol").read_text())
    values = {name: value for name, value in file_values.items() if name in model.columns}
    canonical_model = build_canonical_model(model, options.fixings, options.feasibility_tolerance)
    total_violation = rounding_error = mpq(0)
    for name, penalty in match_penalties(model, options.relaxed_rows).items():
        row = canonical_model.rows.pop(name)
        is_active = not row.indicator or values.get(row.indicator[0], 0) == row.indicator[1]
        if penalty is None and is_active:
            terms = [value * values.get(column, 0) for column, value in row.terms.items()]
            total_violation += max(0, row.lower - sum(terms), sum(terms) - row.upper)
            rounding_error += RELATIVE_ROUNDING_ERROR * sum(map(abs, terms))
    least = expected.total_violation
    if total_violation > least + max(mpq("2e-6"), 2 * least / 10**9) + rounding_error:
        # A positive violation is limited to its optimum in the numbers of the file.
        literal_options = replace(options, feasibility_tolerance=mpq(0))
        limit = least and solve_model(model, literal_options).total_violation
        if total_violation > limit + VIOLATION_MARGIN + rounding_error:
            description = f"expected {float(max(least, limit))}; actual {float(total_violation)}"
            raise Mismatch("avoidable violation", description)
    violations = find_violations(canonical_model, values)
    if violations and not is_decided_by_check(model, options):
        raise Mismatch("solution violates the canonical model", ", ".join(violations))
    if options.relaxed_rows:
        return values
    reference = [
        (name, x) for name, x in options.reference.items() if model.columns[name].is_integer
    ]
    change_count = sum(abs(values.get(name, 0) - value) for name, value in reference)
    charge = (options.change_penalty or 0) * change_count
    objective = model.compute_objective(values) + model.sign * charge
    magnitude = charge + sum(
        abs(model.columns[name].cost * value) for name, value in values.items()
    )
    if abs(objective - mpq(job["objective"])) > mpq("1e-9") + RELATIVE_ROUNDING_ERROR * magnitude:
        description = f"expected {float(objective)}; actual {job['objective']}"
        raise Mismatch("objective differs from that of the solution", description)
    check_options = format_option("feasibility-tolerance", options.feasibility_tolerance)
    verdict = run_shunter(directory, "check", "model.lp", "result.sol", *check_options)
    if not verdict.get("feasible"):
        raise Mismatch("check refuses the solution", str(verdict))
    if not options.fixings and not verdict["satisfies_canonical_model"]:
        raise Mismatch("check finds a violation of the canonical model", str(verdict))
    return values


def check_audit(directory: Path) -> dict[str, int]:
    """Returns the counts of the checker for the export of the job in `directory`."""
    run_shunter(directory, "audit", 1, "--data-dir=job", "--output=audit.jsonl")
    shutil.rmtree(directory / "job")
    command = [sys.executable, str(AUDIT_CHECKER), "audit.jsonl", "--time-limit=100"]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    counts = {name: int(count) for name, count in re.findall(r"(.+): (\d+)", result.stdout)}
    if result.returncode or "reformulations undecided" in counts:
        raise Mismatch("the audit does not confirm the job", result.stdout + result.stderr)
    return counts


def run_trial(directory: Path, trial: Trial, expected: Result) -> tuple[Reply, Values]:
    """Returns the job and its solution, or raises `Mismatch`."""
    arguments = [*trial.write_files(directory), "--solution=result.sol"]
    (directory / "result.sol").unlink(missing_ok=True)
    job = run_shunter(directory, *arguments, cpu_seconds=CPU_SECONDS)
    check_answer(trial, expected, job)
    if trial.is_audited:
        job["audit_counts"] = check_audit(directory)
    has_optimum = expected.status == "optimal"
    return job, check_solution(directory, trial, expected, job) if has_optimum else {}
