"""Compares `shunter solve` and its job options with HiGHS and SCIP on seeded medium models.

Usage, in bench/: python -m differential BINARY OUTPUT_DIRECTORY FIRST_SEED SEED_COUNT [FAMILY...]

A peer counts only through a solution that is verified here. Each case prints one line, and the
files of a case with a finding stay in OUTPUT_DIRECTORY. The exit code is 1 if an answer is wrong.
"""

import copy
import itertools
import json
import math
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from fractions import Fraction
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import highspy
import pyscipopt

from .models import FAMILIES, Model, generate_model

TIME_LIMIT_SECONDS = 4.0
TIMEOUT_SECONDS = 30.0
PROCESS_COUNT = 6
COUNT_LIMIT = 3000


class Finding(Exception):
    """The message starts with WRONG for a disproved answer, and SLOW for a missing one."""


def require(condition: bool, message: str) -> None:
    if not condition:
        raise Finding(f"WRONG {message}")


def get_tolerance(objective: float) -> float:
    return max(2e-6, 2e-9 * abs(objective))


def round_costs(model: Model, point: list[float]) -> Model:
    """Keeps the most decimals with which the costs and the objective of `point` have 15 digits."""
    rounded = copy.deepcopy(model)
    for decimal_count in itertools.count(20, -1):
        rounded.offset = round(model.offset, decimal_count)
        for column, original in zip(rounded.columns, model.columns, strict=True):
            column.cost = round(original.cost, decimal_count)
        values = [Fraction(repr(column.cost)) for column in rounded.columns]
        values += [Fraction(repr(rounded.offset)), rounded.compute_decimal_objective(point)]
        if all(Fraction(f"{float(value):.15g}") == value for value in values):
            break
    return rounded


def load_scip(path: Path) -> Any:
    scip = pyscipopt.Model()
    scip.hideOutput()
    scip.readProblem(str(path))
    scip.setParam("limits/time", TIME_LIMIT_SECONDS / 2)
    return scip


def run_peers(model: Model, path: Path) -> tuple[set[str], list[float] | None]:
    """Returns the statuses of both peers, and the best of their points that is feasible."""
    highs: Any = highspy.Highs()
    options = {"output_flag": False, "threads": 1, "mip_rel_gap": 0.0}
    for name, value in {**options, "time_limit": TIME_LIMIT_SECONDS / 2}.items():
        highs.setOptionValue(name, value)
    highs.readModel(str(path))
    highs.run()
    points = [list(highs.getSolution().col_value)]
    scip = load_scip(path)
    scip.optimize()
    if scip.getNSols():
        values = {column.name: scip.getBestSol()[column] for column in scip.getVars()}
        points.append([values[f"x{index}"] for index in range(len(model.columns))])
    points = [
        [round(x) if column.is_integer else x for x, column in zip(p, model.columns, strict=True)]
        for p in points
        if len(p) == len(model.columns) and all(abs(x) < 1e12 for x in p)
    ]
    points = [point for point in points if model.compute_violation(point) <= 1e-9]
    best = min(points, key=lambda p: model.sign * model.compute_objective(p), default=None)
    return {highs.modelStatusToString(highs.getModelStatus()).lower(), scip.getStatus()}, best


class Case:
    def __init__(self, binary: str, directory: Path, model: Model, random: Random) -> None:
        self.binary, self.directory, self.model, self.random = binary, directory, model, random
        self.path = directory / "model.mps"
        self.path.write_text(model.format_mps())
        self.command: list[str] = []
        self.point: list[float] | None = None

    def run_solver(self, *options: str, limit: float = TIME_LIMIT_SECONDS) -> dict[str, Any]:
        """Verifies the solution into `self.point`. Resumes after a run with a shorter `limit`."""
        solution, data = self.directory / "solution.sol", self.directory / "data"
        solution.unlink(missing_ok=True)
        self.command = [self.binary, "solve", str(self.path), "--json", f"--time-limit={limit}"]
        self.command += [f"--threads={self.random.choice([1, 1, 2, 4])}", *options]
        files = [f"--data-dir={data}", f"--solution={solution}"]
        try:
            run = subprocess.run(self.command + files, capture_output=True, timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired as error:
            raise Finding("WRONG the process did not end") from error
        if limit == TIME_LIMIT_SECONDS:
            shutil.rmtree(data, ignore_errors=True)
        require(run.returncode == 0, f"exit code {run.returncode}: {run.stderr[-300:]!r}")
        panic = run.stderr.partition(b"panicked")[2]
        require(not panic, f"panic: {panic[:1000]!r}")
        result: dict[str, Any] = json.loads(run.stdout)
        require(result["elapsed_seconds"] < limit + 3, f"ran {result['elapsed_seconds']} s")
        self.point = None
        if result["objective"] is not None:
            values = dict(line.split() for line in solution.read_text().splitlines())
            self.point = [float(values.get(f"x{j}", 0)) for j in range(len(self.model.columns))]
            violation = self.model.compute_violation(self.point)
            require(violation <= 1.01e-6, f"the solution has violation {violation}")
            value = self.model.compute_objective(self.point)
            require(abs(value - result["objective"]) <= get_tolerance(value), f"value is {value}")
        return result

    def check_result(self, result: dict[str, Any], known: float, gap: float = 0) -> None:
        """`known` is the objective of a verified point."""
        status, objective, bound = result["status"], result["objective"], result["bound"]
        message = f"{status}, objective {objective}, bound {bound}, known {known}"
        sign, tolerance = self.model.sign, get_tolerance(known)
        require(status in ["optimal", "time_limit"] + ["gap_limit"] * (gap > 0), message)
        require(bound is None or sign * (bound - known) <= tolerance, message)
        if status == "time_limit":
            raise Finding(f"SLOW {message}")
        allowed = gap * abs(objective) if status == "gap_limit" else 0
        require(abs(objective - bound) <= allowed + tolerance, message)

    def check_default(self) -> str:
        statuses, peer_point = run_peers(self.model, self.path)
        result = self.run_solver()
        status, point = result["status"], self.point
        message = f"{status}, peers {sorted(statuses)}"
        if status == "time_limit" and "optimal" not in statuses:
            raise Finding(f"SLOW {message}")
        if status in ["unbounded", "infeasible_or_unbounded"]:
            require(statuses != {"optimal"}, message)
            require(status != "unbounded" or statuses != {"infeasible"}, message)
            limited = self.run_solver(f"--cutoff={-1000 * self.model.sign}")["status"]
            require(limited == status, f"{limited} with a cutoff, {status} without")
        elif peer_point is not None:
            require(statuses != {"unbounded"}, message)
            self.check_result(result, self.model.compute_objective(peer_point))
        # A point that uses the feasibility tolerance may undercut the exact optimum.
        if status == "optimal" and point and self.model.compute_violation(point) <= 1e-9:
            checks = [self.check_cutoff, self.check_gap, self.check_start, self.check_fix]
            for check in self.random.sample([*checks, self.check_resume, self.check_count], 3):
                check(point, result["objective"])
        return message

    def check_cutoff(self, _: list[float], optimum: float) -> None:
        step = self.model.sign * max(1e-4, 1e-8 * abs(optimum))
        for cutoff in (optimum, optimum + step * self.random.choice([1, 1e4])):
            self.check_result(self.run_solver(f"--cutoff={cutoff!r}"), optimum)
        result = self.run_solver(f"--cutoff={optimum - step!r}")
        require(result["status"] in ["cutoff", "time_limit"], f"{result['objective']} or {optimum}")

    def check_gap(self, _: list[float], optimum: float) -> None:
        gap = self.random.choice([1e-4, 0.01, 0.1, 0.5, 2])
        self.check_result(self.run_solver(f"--gap={gap}"), optimum, gap)

    def write_values(self, values: dict[int, float]) -> Path:
        path = self.directory / "values.sol"
        path.write_text("".join(f"x{index} {value!r}\n" for index, value in values.items()))
        return path

    def check_start(self, point: list[float], optimum: float) -> None:
        self.run_solver("--gap=0.9")
        values = dict(enumerate(self.random.choice([point, self.point or point])))
        for index in self.random.choices(list(values), k=self.random.choice([0, 0, 1, 10])):
            values[index] += 1
        for index in self.random.sample(list(values), self.random.choice([0, 0, len(values) // 2])):
            del values[index]
        self.check_result(self.run_solver(f"--start={self.write_values(values)}"), optimum)

    def check_fix(self, point: list[float], optimum: float) -> None:
        """Fixes only integer columns, because a continuous value may use the tolerance."""
        indices = [index for index, column in enumerate(self.model.columns) if column.is_integer]
        if not indices:
            return
        indices = self.random.sample(indices, self.random.randint(1, len(indices)))
        values = {index: point[index] for index in indices}
        self.check_result(self.run_solver(f"--fix={self.write_values(values)}"), optimum)
        fixed = self.point or point
        require(all(abs(fixed[j] - point[j]) <= 1e-6 for j in indices), "a fixed column changed")

    def check_resume(self, _: list[float], optimum: float) -> None:
        for limit in (0.005, 0.02, 0.05):
            bound = self.run_solver(limit=limit)["bound"]
            excess = -math.inf if bound is None else self.model.sign * (bound - optimum)
            require(excess <= get_tolerance(optimum), f"bound {bound}, known {optimum}")
        self.check_result(self.run_solver(), optimum)

    def check_count(self, point: list[float], _: float) -> None:
        """Frees a few columns around `point`, and counts by enumeration."""
        if not all(column.is_integer for column in self.model.columns):
            return
        model, points = copy.deepcopy(self.model), [point]
        for index in self.random.sample(range(len(point)), len(point)):
            column, radius = model.columns[index], 2 * (len(points) < COUNT_LIMIT / 5)
            column.lower = max(column.lower, point[index] - radius)
            column.upper = min(column.upper, point[index] + radius)
            values = range(int(column.lower), int(column.upper) + 1)
            if radius:
                points = [[*p[:index], value, *p[index + 1 :]] for p in points for value in values]
        points = [p for p in points if model.compute_violation(p) < 1e-7]
        self.compare_count(model, points, None)
        # A cost with over 15 digits has a rounding error, so this cutoff is between two objectives.
        pairs = itertools.pairwise(sorted(map(model.compute_objective, points)))
        midpoints = [
            (low + high) / 2 for low, high in pairs if high - low > get_tolerance(low) / 100
        ]
        if midpoints:
            self.compare_count(model, points, repr(self.random.choice(midpoints)))
        tied_point = self.random.choice(points)
        self.check_rounded_tie(model, points, model.compute_decimal_objective(tied_point))
        model = round_costs(model, tied_point)
        self.compare_count(model, points, repr(float(model.compute_decimal_objective(tied_point))))

    def check_rounded_tie(self, model: Model, points: list[list[float]], value: Fraction) -> None:
        """Each point with the objective `value` must count, also if a cost has over 15 digits."""
        cutoff = float(value)
        if model.sign * (value - Fraction(repr(cutoff))) > 0:
            cutoff = math.nextafter(cutoff, model.sign * math.inf)
        excesses = [model.sign * (model.compute_decimal_objective(p) - value) for p in points]
        lower, upper = (
            sum(x <= limit for x in excesses) for limit in (0, get_tolerance(cutoff) / 100)
        )
        actual = self.count_solutions(model, f"--cutoff={cutoff!r}")
        require(lower <= actual <= upper, f"counted {actual}, expected {lower} to {upper}")

    def compare_count(self, model: Model, points: list[list[float]], cutoff: str | None) -> None:
        options, expected = [], len(points)
        if cutoff is not None:
            options.append(f"--cutoff={cutoff}")
            excesses = (model.compute_decimal_objective(p) - Fraction(cutoff) for p in points)
            expected = sum(model.sign * excess <= 0 for excess in excesses)
        actual = self.count_solutions(model, *options)
        require(actual == expected, f"counted {actual}, expected {expected}")

    def count_solutions(self, model: Model, *options: str) -> int:
        self.path = self.directory / "count.mps"
        self.path.write_text(model.format_mps())
        self.model, original = model, self.model
        solution_count = int(self.run_solver("--count", *options)["solution_count"])
        self.model, self.path = original, self.directory / "model.mps"
        return solution_count


def check_case(binary: str, output_directory: Path, key: tuple[str, int]) -> bool:
    directory = output_directory / f"{key[0]}-{key[1]}"
    directory.mkdir(parents=True, exist_ok=True)
    case = Case(binary, directory, generate_model(*key), Random(directory.name))
    try:
        message = f"OK {case.check_default()}"
        shutil.rmtree(directory)
    except Finding as finding:
        message = f"{finding} | {' '.join(case.command[4:])}"
    print(directory.name, message, flush=True)
    return not message.startswith("WRONG")


def main() -> int:
    binary, output_directory, first_seed, seed_count, *families = sys.argv[1:]
    seeds = range(int(first_seed), int(first_seed) + int(seed_count))
    keys = [(family, seed) for seed in seeds for family in families or FAMILIES]
    with ProcessPoolExecutor(PROCESS_COUNT) as pool:
        return int(
            not all(list(pool.map(partial(check_case, binary, Path(output_directory)), keys)))
        )


if __name__ == "__main__":
    sys.exit(main())
