"""Models with objective levels that a search can neither prove nor solve, and jobs that run them."""

import random

from support.base import ACTIVE_STATUSES, require, wait_until
from support.commands import require_success
from support.models import format_terms, sum_products, write_lp

COLUMN_COUNT = 70
MAX_RUN_COUNT = 40


class MarketSplit:
    """Equations of binaries. A search does not find `point`, and does not prove any positive slack."""

    def __init__(self, name, row_count, seed):
        generator = random.Random(seed)
        self.name, self.names = name, [f"{name}_x{index}" for index in range(COLUMN_COUNT)]
        values = [generator.randrange(2) for _ in self.names]
        self.point = dict(zip(self.names, values, strict=True))
        self.matrix = [[generator.randrange(100) for _ in values] for _ in range(row_count)]
        self.sides = [sum_products(row, values) for row in self.matrix]
        self.under_names = [f"{name}_under{row}" for row in range(row_count)]
        self.over_names = [f"{name}_over{row}" for row in range(row_count)]
        self.slack_names = self.under_names + self.over_names
        self.total_slack = " + ".join(self.slack_names)
        self.origin = dict(zip(self.under_names, self.sides, strict=True))

    def format_rows(self, format_slack=None):
        """`format_slack` maps the index and the side of a row to its other terms."""
        format_slack = format_slack or (
            lambda row, _: f"+ {self.under_names[row]} - {self.over_names[row]}"
        )
        return [
            f"{self.name}_{row}: {format_terms(self.matrix[row], self.names)} "
            f"{format_slack(row, side)} = {side}"
            for row, side in enumerate(self.sides)
        ]


def create_odd_split(name="demand"):
    """Returns rows of even activity and odd side. `point` has the least total slack, which is 3."""
    split = MarketSplit(name, 3, seed=1)
    split.matrix = [[2 * value for value in row] for row in split.matrix]
    split.sides = [2 * side + 1 for side in split.sides]
    split.point |= dict.fromkeys(split.under_names, 1)
    return split


def write_levels(path, objectives, rows, binaries, generals=(), absolute_tolerances=None):
    """`objectives` maps the name of each level to its terms, from the highest priority on."""
    lines = ["Minimize multi-objectives"]
    for index, (name, terms) in enumerate(objectives.items()):
        tolerance = (absolute_tolerances or {}).get(name, 0)
        lines += [f" {name}: Priority={len(objectives) - index} AbsTol={tolerance}", f"  {terms}"]
    lines += ["Subject To", *(f" {row}" for row in rows), "Binaries", " " + " ".join(binaries)]
    lines += ["Generals", " " + " ".join(generals)] if generals else []
    path.write_text("\n".join([*lines, "End", ""]))
    return path


def write_plan(path, values):
    """Writes a complete start, in which every other variable is 0."""
    path.write_text("=obj= 0\n" + "".join(f"{name} {value}\n" for name, value in values.items()))
    return path


def read_plan(path):
    """Returns the nonzero values of a solution file."""
    entries = (line.split() for line in path.read_text().splitlines()[1:])
    return {name: float(value) for name, value in entries if float(value) != 0}


def fetch_plan(cluster, job_id):
    path = cluster.directory / "fetched.sol"
    result = cluster.run_command("solution", job_id, "--solution", path)
    require("error" not in result, f"no solution: {result}")
    return read_plan(path)


def wait_for_status(cluster, job_id, predicate, description=None, timeout_seconds=120):
    def get_status():
        job = cluster.run_command("status", job_id)
        return job if predicate(job) else None

    return wait_until(get_status, timeout_seconds, description)


def wait_for_stop(cluster, job_id):
    def has_stopped(job):
        return job["status"] not in ACTIVE_STATUSES

    return wait_for_status(cluster, job_id, has_stopped, "the end of the job")


def extend_until(cluster, job_id, predicate):
    """Resumes the job for one second at a time, so that an unproven level soon gives way to the next.

    Returns the first final status that satisfies `predicate`, or else the last one.
    """
    job = wait_for_stop(cluster, job_id)
    for _ in range(MAX_RUN_COUNT):
        if predicate(job) or job["status"] not in ("time_limit", "cancelled"):
            break
        limit = job["elapsed_seconds"] + 1
        require_success(cluster.run_command("resume", job_id, "--time-limit", limit))
        job = wait_for_stop(cluster, job_id)
    return job


def list_objectives(job):
    return [level["objective"] for level in job["levels"]]


def write_shortage_model(directory):
    """Returns the arguments of a job whose level `violation` is hard, and a start without a violation.

    Every plan costs 5, so the level `cost` is proven at once.
    """
    split, path = MarketSplit("demand", 8, seed=1), directory / "model.lp"
    rows = [*split.format_rows(lambda *_: ""), "need: extra >= 1"]
    write_lp(path, ["5 extra"], rows, [*split.names, "extra"])
    start_path = write_plan(directory / "best.sol", split.point | {"extra": 1})
    return [path, "--relax-rows", "demand_*"], start_path
