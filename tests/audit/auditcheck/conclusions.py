"""Checks that the reported status, objective, bound and count follow from the tree's claims."""

import math

from .export import Export, parse_value, require
from .model import FEASIBILITY_TOLERANCE, Model
from .replay import Tree


def check_solution(export: Export, original: Model) -> None:
    objective, text = export.get_value("objective", math.inf), export.header["solution"]
    require((text is None) == (objective == math.inf), "only one of objective and solution is null")
    if text is None:
        return
    values = original.parse_solution(text)
    violation = original.find_violation(values, FEASIBILITY_TOLERANCE)
    require(violation is None, f"the solution is infeasible: {violation}")
    actual, tolerance = original.compute_objective(values), export.get_tolerance(objective)
    require(abs(actual - objective) <= tolerance, f"the solution gives {actual}, not {objective}")
    limit = export.get_value("objective_limit", math.inf)
    require(objective <= limit + tolerance, f"the objective {objective} exceeds the limit {limit}")


def check_user_values(export: Export, original: Model) -> None:
    """Ties the header's minimization values to the status and options that the user sees."""
    job = export.job
    pairs = {
        "objective": job["objective"],
        "bound": job["bound"],
        "objective_limit": job["options"]["cutoff"],
    }
    for name, user_value in pairs.items():
        value = export.get_value(name, math.inf)
        is_equal = math.isinf(value) if user_value is None else original.sign * user_value == value
        require(is_equal, f"the job's {name} is {user_value}, but the header's is {value}")


def check_lattice(export: Export, model: Model) -> bool:
    """Returns False if the lattice rests on continuous columns, which only a solve can confirm."""
    lattice = export.header["objective_lattice"]
    if not lattice:
        return True
    constant, multiples = model.offset - lattice["offset"], []
    for index, cost in enumerate(model.costs):
        if model.box.lower[index] == model.box.upper[index]:
            constant += cost * model.box.lower[index]
        elif cost != 0 and not model.is_integer[index]:
            return False
        else:
            multiples.append(cost)
    for value in [constant, *multiples]:
        ratio = value / lattice["step"]
        is_multiple = abs(ratio - round(ratio)) <= max(1e-6, 1e-12 * abs(ratio))
        require(is_multiple, f"the objective term {value} is off the lattice {lattice}")
    return True


def compute_limit_cutoff(export: Export) -> float:
    """Returns the lowest cutoff that keeps every point at or below `--cutoff`."""
    limit = export.get_value("objective_limit", math.inf)
    if export.header["objective_lattice"]:
        return export.round_up(limit + 2 * export.get_tolerance(limit))
    return limit


def check_cutoffs(export: Export) -> None:
    """Checks that the exported solution and the job's options justify every cutoff."""
    justified, objective = compute_limit_cutoff(export), export.get_value("objective", math.inf)
    if math.isfinite(objective) and not export.is_counting:
        gap_width = export.job["options"]["gap"] * max(abs(objective), 1e-10)
        justified = min(justified, objective - gap_width)
    for number, refinement in enumerate(export.refinements, start=1):
        cutoff = parse_value(refinement["cutoff"])
        has_closed_node = any(node["kind"] == "closed" for node in refinement["nodes"])
        require(
            is_at_least(export, export.round_up(cutoff), justified),
            f"refinement {number} prunes at {cutoff}, but only {justified} is justified",
        )
        require(
            not (has_closed_node and export.is_counting)
            or is_at_least(export, justified, export.round_up(cutoff)),
            f"refinement {number} counts points up to {cutoff}, beyond the limit {justified}",
        )


def is_at_least(export: Export, value: float, minimum: float) -> bool:
    return value >= minimum - export.get_tolerance(minimum) * (1 + 1e-6)


def check_bound(export: Export, tree: Tree) -> None:
    """Checks the reported bound against the weakest claim among the leaves."""
    if export.is_counting:
        return
    proven, bound = export.round_up(tree.get_bound()), export.get_value("bound", -math.inf)
    require(is_at_least(export, proven, bound), f"the bound is {bound}, but {proven} is proven")
    if export.job["status"] in ("infeasible", "cutoff"):
        limit = compute_limit_cutoff(export)
        message = f"the status is {export.job['status']}, but only the bound {proven} is proven"
        require(is_at_least(export, proven, limit), message)


def check_count(export: Export, tree: Tree) -> None:
    total = sum(claim.point_count for claim in tree.closed_claims)
    reported = export.job["solution_count"] or 0
    require(total == reported, f"solution_count is {reported}, but the leaves hold {total}")
    is_complete = export.job["status"] != "counted" or not tree.open_leaves
    require(is_complete, f"the status is counted, but {len(tree.open_leaves)} leaves are open")


def check_status(export: Export) -> None:
    status, objective = export.job["status"], export.get_value("objective", math.inf)
    bound = export.get_value("bound", -math.inf)
    if status in ("optimal", "gap_limit"):
        require(math.isfinite(objective), f"the status is {status}, but there is no solution")
        gap = export.job["options"]["gap"] if status == "gap_limit" else 0.0
        require(
            is_at_least(export, bound, objective - gap * max(abs(objective), 1e-10)),
            f"the status is {status}, but the objective is {objective} and the bound {bound}",
        )
    if status in ("infeasible", "cutoff"):
        require(objective == math.inf, f"the status is {status}, but there is a solution")
