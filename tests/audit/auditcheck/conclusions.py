"""Checks that the reported status, objective, bound and count follow from the tree's claims."""

import math
import sys
from dataclasses import replace
from fractions import Fraction

from .exact_search import ExactSearch
from .export import (
    SATURATED_COUNT,
    DisputedClaimError,
    Export,
    Lattice,
    get_optimality_tolerance,
    parse_value,
    require,
)
from .model import LITERAL_MODEL_TOLERANCE, SOLUTION_TOLERANCE, Box, Model
from .replay import Tree

#: Presolve ends a job with one of these if it finds no feasible point.
EMPTY_STATUSES = ("infeasible", "cutoff", "counted")
#: Limits the search for the exact point that a solution file rounds.
UNROUNDED_POINT_SECONDS = 10.0


def check_solution(export: Export, original: Model) -> None:
    objective, text = export.get_value("objective", math.inf), export.header["solution"]
    require((text is None) == (objective == math.inf), "only one of objective and solution is null")
    if text is None:
        return
    values = original.parse_solution(text)
    is_canonical = export.header["format_version"] >= 3
    row_tolerance = SOLUTION_TOLERANCE if is_canonical else LITERAL_MODEL_TOLERANCE
    violation = original.find_violation(values, row_tolerance)
    require(violation is None, f"the solution is infeasible: {violation}")
    actual = original.compute_objective(values)
    tolerance = min(export.get_tolerance(objective), get_optimality_tolerance(objective))
    is_equal = abs(actual - objective) <= tolerance + original.compute_text_error(values)
    is_equal = is_equal or has_unrounded_point(original, values, objective, tolerance)
    require(is_equal, f"the solution gives {actual}, not {objective}")
    limit = export.get_value("objective_limit", math.inf)
    require(objective <= limit + tolerance, f"the objective {objective} exceeds the limit {limit}")


def has_unrounded_point(
    model: Model, values: list[float], objective: float, tolerance: float
) -> bool:
    """Returns whether an exact point within one ulp of each of `values` attains `objective`."""
    terms = zip(model.costs, values, model.is_integer, strict=True)
    magnitude = math.fsum(abs(cost * value) for cost, value, is_integer in terms if not is_integer)
    error = tolerance + SOLUTION_TOLERANCE.relative * magnitude
    if abs(model.compute_objective(values) - objective) > error:
        return False
    lower, upper = list(model.box.lower), list(model.box.upper)
    for index, value in enumerate(values):
        distance = 0.0 if model.is_integer[index] else math.ulp(value) + SOLUTION_TOLERANCE.absolute
        lower[index] = max(lower[index], value - distance)
        upper[index] = min(upper[index], value + distance)
    search = ExactSearch(model, values, UNROUNDED_POINT_SECONDS)
    try:
        box = Box(lower, upper)
        return search.find_objective(box, objective + tolerance, objective - tolerance) is not None
    except TimeoutError:
        message = f"no exact point with the objective {objective} was found in time"
        raise DisputedClaimError(message) from None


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
        if name == "bound" and user_value is not None:
            # Earlier versions capped the bound at the objective only in the status.
            value = min(value, export.get_value("objective", math.inf))
        is_equal = math.isinf(value) if user_value is None else original.sign * user_value == value
        require(is_equal, f"the job's {name} is {user_value}, but the header's is {value}")


def compute_common_deviation(model: Model, costs: dict[int, float], lattice: Lattice) -> float:
    """Returns what the decimal `costs` add to every objective beyond their multiples of the step.

    Returns 0 if that varies by more than the slack within the column bounds.
    """
    step, minimum, total_range = Fraction(lattice.step), 0.0, 0.0
    for index, cost in costs.items():
        if deviation := float(Fraction(repr(cost)) - round(Fraction(cost) / step) * step):
            lower, upper = model.box.lower[index], model.box.upper[index]
            minimum += min(deviation * lower, deviation * upper)
            total_range += abs(deviation) * (upper - lower)
    return minimum if total_range <= replace(lattice, offset=0).get_slack(0) else 0.0


def check_lattice(export: Export, model: Model) -> bool:
    """Returns False if the lattice rests on continuous columns, which only a solve can confirm."""
    if not (lattice := export.lattice):
        return True
    costs, constants = {}, [model.offset]
    for index, cost in enumerate(model.costs):
        if model.box.lower[index] == model.box.upper[index]:
            constants.append(cost * model.box.lower[index])
        elif cost != 0:
            costs[index] = cost
    continuous_columns = {index for index in costs if not model.is_integer[index]}
    # Each of these is an implied integer, or an equality moves its cost to the row's columns.
    for row in model.list_rows() if continuous_columns else []:
        if row.lower == row.upper and not continuous_columns.isdisjoint(row.entries):
            for index in row.entries:
                costs.pop(index, None)

    def check_multiple(value: float, tolerance: float) -> None:
        is_multiple = abs(math.remainder(value, lattice.step)) <= tolerance
        require(is_multiple, f"the objective term {value} is off the lattice {lattice}")

    for cost in costs.values():
        rounding_error = 4 * sys.float_info.epsilon * abs(cost)
        check_multiple(cost, max(rounding_error, min(1e-9 * abs(cost), 1e-6 * lattice.step)))
    if not continuous_columns:
        # The slack follows from the model, so that a large offset of the lattice cannot widen it.
        slack = replace(lattice, offset=0).get_slack(2 * math.fsum(map(abs, constants)))
        remainders = (math.remainder(term, lattice.step) for term in [*constants, -lattice.offset])
        remainder = math.fsum(remainders)
        if abs(math.remainder(remainder, lattice.step)) > slack:
            remainder += compute_common_deviation(model, costs, lattice)
        check_multiple(remainder, slack)
    return not continuous_columns


def compute_limit_cutoff(export: Export) -> float:
    """Returns the lowest cutoff that keeps every point at or below `--cutoff`."""
    limit = export.get_value("objective_limit", math.inf)
    return export.get_limit_cutoff() if export.get_lattice_at(limit) else limit


def compute_highest_limit_cutoff(export: Export) -> float:
    """Returns the cutoff that also keeps a point within the lattice's slack of `--cutoff`."""
    limit = export.get_value("objective_limit", math.inf)
    if lattice := export.get_lattice_at(limit):
        return lattice.find_next_point(limit, min(2 * lattice.get_slack(limit), lattice.step / 2))
    return export.get_limit_cutoff()


def check_result_without_tree(export: Export) -> None:
    """Checks that a job without a tree reports no bound, unless presolve found it infeasible."""
    status, bound = export.job["status"], export.get_value("bound", -math.inf)
    is_empty = status in EMPTY_STATUSES and export.header["objective"] is None
    require(is_empty or bound == -math.inf, f"the bound is {bound}, but no tree proves it")
    count = export.job["solution_count"]
    require(not count, f"solution_count is {count}, but no tree holds these points")


def check_cutoffs(export: Export) -> None:
    """Checks that the exported solution and the job's options justify every cutoff."""
    justified, objective = compute_limit_cutoff(export), export.get_value("objective", math.inf)
    if math.isfinite(objective) and not export.is_counting:
        gap_width = export.job["options"]["gap"] * max(abs(objective), 1e-10)
        justified = min(justified, objective - gap_width)
    highest_cutoff = compute_highest_limit_cutoff(export)
    for number, refinement in enumerate(export.refinements, start=1):
        cutoff = parse_value(refinement["cutoff"])
        has_closed_node = any(node["kind"] == "closed" for node in refinement["nodes"])
        require(
            is_at_least(export, export.round_up(cutoff), justified),
            f"refinement {number} prunes at {cutoff}, but only {justified} is justified",
        )
        require(
            not (has_closed_node and export.is_counting)
            or is_at_least(export, highest_cutoff, export.round_up(cutoff)),
            f"refinement {number} counts points up to {cutoff}, beyond the limit {justified}",
        )


def is_at_least(export: Export, value: float, minimum: float) -> bool:
    return value >= minimum - export.get_tolerance(minimum) * (1 + 1e-6)


def compute_result_bound(export: Export) -> float:
    """Returns the threshold of the claims that the reported result rests on."""
    if export.job["status"] == "infeasible":
        return math.inf
    if export.job["status"] == "cutoff":
        return compute_limit_cutoff(export)
    return -math.inf if export.is_counting else export.get_value("bound", -math.inf)


def check_bound(export: Export, tree: Tree, certified_bound: float) -> None:
    """Checks the reported bound against the certificate, or the weakest claim among the leaves."""
    if export.is_counting:
        return
    proven = export.round_up(max(tree.get_bound(), certified_bound))
    bound = export.get_value("bound", -math.inf)
    require(is_at_least(export, proven, bound), f"the bound is {bound}, but {proven} is proven")
    if export.job["status"] in ("infeasible", "cutoff"):
        message = f"the status is {export.job['status']}, but only the bound {proven} is proven"
        require(is_at_least(export, proven, compute_result_bound(export)), message)


def check_count(export: Export, tree: Tree) -> None:
    total = sum(claim.point_count for claim in tree.closed_claims)
    reported = export.job["solution_count"] or 0
    if export.job["status"] == "failed":
        total = min(total, SATURATED_COUNT)
    require(total == reported, f"solution_count is {reported}, but the leaves hold {total}")
    is_complete = export.job["status"] != "counted" or not tree.open_leaves
    require(is_complete, f"the status is counted, but {len(tree.open_leaves)} leaves are open")


def compute_status_bound(export: Export) -> float:
    """Returns the bound that `optimal` or `gap_limit` claims."""
    status, objective = export.job["status"], export.get_value("objective", math.inf)
    if status not in ("optimal", "gap_limit"):
        return -math.inf
    gap: float = export.job["options"]["gap"] if status == "gap_limit" else 0.0
    return objective - gap * max(abs(objective), 1e-10)


def check_status(export: Export) -> None:
    status, objective = export.job["status"], export.get_value("objective", math.inf)
    bound = export.get_value("bound", -math.inf)
    if status in ("optimal", "gap_limit"):
        require(math.isfinite(objective), f"the status is {status}, but there is no solution")
        require(
            is_at_least(export, bound, compute_status_bound(export)),
            f"the status is {status}, but the objective is {objective} and the bound {bound}",
        )
    if status in ("infeasible", "cutoff"):
        require(objective == math.inf, f"the status is {status}, but there is a solution")
