"""Ties the sections of a job with objective levels to its status, and to each other."""

import math
from dataclasses import replace
from itertools import pairwise

from .export import Export, get_optimality_tolerance, require
from .model import SOLUTION_TOLERANCE, Model, read_model

#: These statuses need a search of the last level.
PROVEN_STATUSES = ("optimal", "gap_limit")


def list_level_exports(sections: list[Export]) -> list[Export]:
    """Returns each section as the export of a job whose only objective is that level."""
    job = sections[0].job
    levels = job.get("levels", [])
    require(all(section.job == job for section in sections), "the sections have different jobs")
    require(len(sections) <= max(len(levels), 1), "the export has more sections than levels")
    if not levels:
        return sections
    for level in levels[len(sections) :]:
        has_result = level["objective"] is not None or level["bound"] is not None
        has_begun = has_result or level["is_proven"] or level["is_current"]
        require(not has_begun, f"the level {level['name']} has begun, but has no section")
    for name in "objective", "bound":
        require(job[name] == levels[-1][name], f"the job's {name} is not that of its last level")
    if job["status"] in PROVEN_STATUSES:
        require(
            len(sections) == len(levels), f"the status is {job['status']} before the last level"
        )
    if job["status"] == "optimal":
        require(
            all(level["is_proven"] for level in levels), "a level of an optimal job is unproven"
        )
    for earlier, later in pairwise(sections):
        check_successor(earlier, later)
    return [select_level(section, index) for index, section in enumerate(sections)]


def select_level(section: Export, index: int) -> Export:
    job, scale = dict(section.job), section.header["level"]["scale"]
    level = job["levels"][index]
    require((scale < 0) == level["is_maximization"], f"the scale is {scale} for {level}")
    if index + 1 < len(job["levels"]):
        factor = -scale if job["model"]["is_maximization"] else scale
        for name in "objective", "bound":
            job[name] = None if level[name] is None else factor * level[name]
        job["options"] = {**job["options"], "gap": 0.0, "cutoff": None}
        if job["status"] in PROVEN_STATUSES or not level["is_current"]:
            job["status"] = "running"
    if level["is_proven"]:
        job["status"] = "optimal"
    return replace(section, header={**section.header, "job": job})


def check_successor(earlier: Export, later: Export) -> None:
    """Checks that `later` only adds the limit that the solution of `earlier` gives."""
    first, second = (read_model(section.header["original_mps"]) for section in (earlier, later))
    *rows, limit_row = second.list_rows()
    require(
        (first.box, first.is_integer, first.list_rows()) == (second.box, second.is_integer, rows),
        "two levels differ by more than the objective and one row",
    )
    scale = abs(earlier.header["level"]["scale"])
    costs = {column: cost / scale for column, cost in enumerate(first.costs) if cost}
    is_limit = limit_row.entries == costs and limit_row.lower == -math.inf
    require(is_limit, "the added row of a level is no limit on the previous objective")
    require(earlier.header["solution"] is not None, "a level follows one without a solution")
    objective = earlier.header["objective"] / scale
    values = first.parse_solution(earlier.header["solution"])
    excess = limit_row.upper + first.offset / scale - objective
    tolerance = compute_tolerance(earlier.header["level"], objective, values)
    tolerance += get_optimality_tolerance(limit_row.upper)
    require(excess <= tolerance, f"a level may worsen by {excess}, which is beyond its tolerance")
    violation = second.find_violation(values, SOLUTION_TOLERANCE)
    require(violation is None, f"a level excludes the solution of the previous one: {violation}")


def compute_tolerance(level: dict, objective: float, values: list[float]) -> float:
    """Returns how much later levels may worsen `objective`, the value of `level` at `values`."""
    tolerance, relative = level["tolerances"]
    if not level.get("tolerance_terms"):
        return max(tolerance, relative * abs(objective))
    for term in level["tolerance_terms"]:
        activity = math.fsum(cost * values[column] for column, cost in term["entries"])
        tolerance += term["relative_tolerance"] * abs(activity + term["offset"])
    return tolerance


def has_trivial_bound(export: Export, original: Model) -> bool:
    """Returns whether `export` is of a level whose column bounds imply its bound."""
    terms = zip(original.costs, original.box.lower, original.box.upper, strict=True)
    return (
        "level" in export.header
        and export.header["objective"] is not None
        and "unbounded" not in export.job["status"]
        and export.get_value("bound", -math.inf) == original.offset
        and all(cost * (lower if cost > 0 else upper) >= 0 for cost, lower, upper in terms if cost)
    )
