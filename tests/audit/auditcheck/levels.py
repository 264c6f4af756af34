"""Ties the sections of a job with objective levels to its status, and to each other."""

import math
import sys
from dataclasses import replace
from fractions import Fraction
from itertools import pairwise

from .export import (
    AuditError,
    DisputedClaimError,
    Export,
    JsonObject,
    get_optimality_tolerance,
    require,
)
from .level_completion import EarlierLevel, LevelCompletion
from .model import MIN_INFINITE_SIDE, SOLUTION_TOLERANCE, Model, Row, compute_gcd, read_model

#: These statuses need a search of the last level.
PROVEN_STATUSES = ("optimal", "gap_limit")
#: These statuses state that the current level has no optimum.
UNSOLVED_STATUSES = ("infeasible", "cutoff", "unbounded", "infeasible_or_unbounded")


def list_level_exports(sections: list[Export], time_limit_seconds: float) -> list[Export]:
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
    check_final_status(job, len(sections))
    models = [read_model(section.header["original_mps"]) for section in sections]
    earlier_levels: list[EarlierLevel] = []
    for earlier, (first, second) in zip(sections, pairwise(models), strict=False):
        check_successor(earlier, first, second)
        earlier_levels += [check_limit(earlier, first, second, earlier_levels, time_limit_seconds)]
    check_plan_objectives(sections, models)
    return [select_level(section, index) for index, section in enumerate(sections)]


def check_final_status(job: JsonObject, section_count: int) -> None:
    """Checks that the status is one of the current level, whose section then has to prove it."""
    status, levels = job["status"], job["levels"]
    indices = [index for index, level in enumerate(levels) if level["is_current"]]
    require(len(indices) == 1, f"{len(indices)} levels are current, instead of 1")
    require(status != "counted", "a job with levels has the status counted")
    if status not in UNSOLVED_STATUSES:
        return
    require(not levels[indices[0]]["is_proven"], f"the status is {status} at a proven level")
    if status == "infeasible":
        require(section_count == 1, "the status is infeasible, but a later level has begun")
    if status == "cutoff":
        require(levels[-1]["is_current"], "the status is cutoff before the last level")
        is_proven = all(level["is_proven"] for level in levels[:-1])
        require(is_proven, "the status is cutoff, but an earlier level is unproven")


def check_plan_objectives(sections: list[Export], models: list[Model]) -> None:
    """Checks each `plan_objective` against the job's solution, which is the last one exported."""
    solutions = [text for section in sections if (text := section.header["solution"]) is not None]
    values = models[0].parse_solution(solutions[-1]) if solutions else None
    for section, model, level in zip(sections, models, sections[0].job["levels"], strict=False):
        if (reported := level.get("plan_objective")) is None:
            continue
        if values is None:
            raise AuditError(f"the level {level['name']} has a plan_objective, but no solution")
        scale, actual = section.header["level"]["scale"], model.compute_objective(values)
        tolerance = get_optimality_tolerance(actual) + model.compute_text_error(values)
        message = f"the plan gives {actual / scale} at the level {level['name']}, not {reported}"
        require(abs(actual - scale * reported) <= tolerance, message)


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
    elif job["status"] in UNSOLVED_STATUSES and not level["is_current"]:
        job["status"] = "running"
    if level["is_proven"]:
        job["status"] = "optimal"
    return replace(section, header={**section.header, "job": job})


def check_successor(earlier: Export, first: Model, second: Model) -> None:
    """Checks that `second` only adds to `first` a limit that admits the solution of `earlier`."""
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
    violation = second.find_violation(
        first.parse_solution(earlier.header["solution"]), SOLUTION_TOLERANCE
    )
    require(violation is None, f"a level excludes the solution of the previous one: {violation}")


def check_limit(
    earlier: Export,
    first: Model,
    second: Model,
    earlier_levels: list[EarlierLevel],
    time_limit_seconds: float,
) -> EarlierLevel:
    """Checks that the last row of `second` is neither looser nor tighter than `earlier` gives."""
    level, limit_row = earlier.header["level"], second.list_rows()[-1]
    scale, values = abs(level["scale"]), first.parse_solution(earlier.header["solution"])
    objective, offset = earlier.header["objective"] / scale, first.offset / scale
    completed, highest, is_timed_out = None, None, False
    if level.get("completion"):
        completion = LevelCompletion(second, values, earlier_levels, time_limit_seconds)
        arguments = level["completion"], earlier.job["options"].get("feasibility_tolerance")
        try:
            completed = highest = completion.compute_value(*arguments, rounding_sign=1)
            if earlier_levels:
                highest = completion.compute_value(*arguments, rounding_sign=-1)
        except TimeoutError:
            is_timed_out = True
    value = objective if highest is None else max(objective, highest + offset)
    # A limit that reads as infinite is right only if the tolerance reaches that far.
    upper = min(limit_row.upper, MIN_INFINITE_SIDE)
    excess, tolerance = upper + offset - value, compute_tolerance(level, value, values)
    message = f"a level may worsen by {excess}, which is beyond its tolerance"
    if excess > tolerance + get_optimality_tolerance(upper):
        if is_timed_out:
            raise DisputedClaimError(f"{message} unless its completion, which timed out, is worse")
        raise AuditError(message)
    if limit_row.upper < math.inf:
        stated_tolerance = min(tolerance, compute_tolerance(level, objective, values))
        minimum = compute_lowest_limit(limit_row, second, values, stated_tolerance)
        # `check_solution` accepts such a difference only if an exact point attains the objective.
        rounding_error = first.compute_objective(values) - earlier.header["objective"]
        if rounding_error > get_optimality_tolerance(earlier.header["objective"]):
            minimum -= rounding_error / scale
        message = f"a level may worsen by only {excess}, but its tolerance is {tolerance}"
        require(limit_row.upper >= minimum, message)
    if completed is not None and earlier.job["levels"][len(earlier_levels)]["is_proven"]:
        error = SOLUTION_TOLERANCE.absolute + SOLUTION_TOLERANCE.relative * abs(completed)
        message = f"the limit {upper} has gained from allowances or margins: {completed} has not"
        require(limit_row.upper >= completed - error, message)
    proof_tolerance = get_optimality_tolerance(scale * value) / scale
    if completed is not None:
        value = max(completed + offset, objective - proof_tolerance)
    return EarlierLevel(value - offset + tolerance, 0.0 if tolerance else proof_tolerance)


def compute_lowest_limit(row: Row, model: Model, values: list[float], tolerance: float) -> float:
    """Returns the lowest upper side of `row` that admits `tolerance` more than at `values`."""
    costs = {column: Fraction(str(cost)) for column, cost in row.entries.items()}
    activity = sum(cost * Fraction(str(values[column])) for column, cost in costs.items())
    limit = activity + Fraction(str(tolerance))
    error = get_optimality_tolerance(float(limit))
    if not costs:
        return 0.0
    if all(model.is_integer[column] for column in costs):
        # The activities are multiples of `step`, and the error may not cover one of them.
        step = compute_gcd(list(costs.values()))
        limit -= limit % step
        error = min(error, max(float(step) / 2, get_optimality_tolerance(0)))
    return float(limit) - error - 8 * sys.float_info.epsilon * abs(float(limit))


def compute_tolerance(level: JsonObject, objective: float, values: list[float]) -> float:
    """Returns how much later levels may worsen `objective`, the value of `level` at `values`."""
    tolerance, relative = map(float, level["tolerances"])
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
