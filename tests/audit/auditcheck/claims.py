"""Re-solves one claim. Each function returns whether it decided, and raises if it refutes."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass, replace

from .counting import count_points
from .exact_search import ExactSearch
from .export import SATURATED_COUNT, AuditError, DisputedClaimError, Export, require
from .model import Box, Model, Tolerance
from .replay import Claim, create_box

#: Bounds refer to exactly feasible points. This covers the error of HiGHS's continuous values.
#: It applies only after a timeout of the exact search.
COUNTEREXAMPLE_TOLERANCE = Tolerance(1e-9)
SCALED_COUNTEREXAMPLE_TOLERANCE = replace(COUNTEREXAMPLE_TOLERANCE, is_scaled=True)
#: Converts the time limit into a deterministic limit for the counter.
COUNTING_STEPS_PER_SECOND = 1_000_000
#: Limits the exact search of a bound that HiGHS has proven, in a model without a tiny number.
MAX_CONFIRMATION_SECONDS = 1.0


@dataclass(frozen=True)
class Check:
    """A claim that may be sampled. `solve_claim` takes the time limit."""

    kind: str
    solve_claim: Callable[[float], bool]
    #: Names the statement that the reported result needs, and that the checks of this `kind` with
    #: this name prove together. None for a bound that the result exceeds.
    premise: str | None = None


def compute_cutoff(export: Export, claim: Claim) -> float:
    """Returns the objective below which a point contradicts `claim`."""
    threshold = export.round_up(claim.threshold)
    return max(threshold - export.get_tolerance(threshold), claim.min_cutoff)


def check_empty_region(
    export: Export,
    model: Model,
    claim: Claim,
    time_limit: float,
    estimate_error: Callable[[float], float] | None = None,
) -> bool:
    """Checks that the region has no point below the threshold.

    An exact search decides. After its first timeout, it runs only if HiGHS finds such a point.
    The constant of `model` may be too low by `estimate_error(time_limit)`. A point within that
    error decides nothing.
    """
    if (cutoff := compute_cutoff(export, claim)) == -math.inf:
        return True
    box = create_box(model.box, claim.region)
    result = model.solve_box(box, cutoff, time_limit)
    objective = math.inf if result.values is None else model.compute_objective(result.values)
    if objective >= cutoff and not model.needs_exact_search:
        return result.bound >= cutoff
    refuting_cutoff = cutoff - (estimate_error(time_limit) if estimate_error else 0.0)
    statement = f"{claim.description} claims no point below {claim.threshold}"
    if objective >= cutoff and not model.has_tiny_number:
        time_limit = min(time_limit, MAX_CONFIRMATION_SECONDS)
    search = ExactSearch(model, result.values, time_limit)
    try:
        if (exact := search.find_objective(box, refuting_cutoff)) is not None:
            solver = "HiGHS" if exact == objective else "an exact search"
            raise AuditError(f"{statement}, but {solver} found one with the objective {exact}")
        return refuting_cutoff == cutoff or search.find_objective(box, cutoff) is None
    except TimeoutError:
        model.needs_exact_search = False
    if result.values is None or objective >= refuting_cutoff:
        return min(objective, result.bound) >= cutoff
    if model.find_violation(result.values, COUNTEREXAMPLE_TOLERANCE):
        return False
    message = f"{statement}, but HiGHS found one with the objective {objective}"
    if violation := model.find_violation(result.values, SCALED_COUNTEREXAMPLE_TOLERANCE):
        raise DisputedClaimError(f"{message}, whose {violation}; raise --time-limit")
    if not model.has_tiny_number and confirm_bound(model, box, result.values, cutoff, time_limit):
        # The bounds of HiGHS can be false, so they never confirm a claim against its own point.
        raise DisputedClaimError(f"{message}, which an exact LP excludes; raise --time-limit")
    raise AuditError(message)


def confirm_bound(
    model: Model, box: Box, values: list[float], cutoff: float, time_limit: float
) -> bool:
    """Returns whether `box` has no point below `cutoff`, although HiGHS has found `values`.

    Rational arithmetic has to exclude each point of HiGHS, which has to prove the rest.
    """
    deadline, pending = time.process_time() + time_limit, [(box, values)]
    while pending:
        box, values = pending.pop()
        search = ExactSearch(model, values, deadline - time.process_time())
        try:
            if (parts := search.exclude_hint(box, cutoff)) is None:
                return False
        except TimeoutError:
            return False
        for part in parts:
            if (remaining_seconds := deadline - time.process_time()) <= 0:
                return False
            result = model.solve_box(part, cutoff, remaining_seconds)
            if result.values is not None and model.compute_objective(result.values) < cutoff:
                pending.append((part, result.values))
            elif result.bound < cutoff:
                return False
    return True


def check_counted_region(export: Export, model: Model, claim: Claim, time_limit: float) -> bool:
    if claim.point_count == SATURATED_COUNT and export.job["status"] == "failed":
        # Any leaf may carry the overflow of a model with infinitely many points.
        return False
    if claim.is_partial and claim.point_count == 0:
        return True
    threshold = export.round_up(claim.threshold)
    if export.get_lattice_at(threshold):
        threshold = compute_cutoff(export, claim)
    else:
        limit = export.get_value("objective_limit", math.inf)
        threshold = min(threshold, math.nextafter(limit, math.inf))
    box, step_limit = create_box(model.box, claim.region), time_limit * COUNTING_STEPS_PER_SECOND
    count = count_points(model, box, threshold, int(step_limit))
    if count is None:
        return claim.point_count == 0 and check_empty_region(export, model, claim, time_limit)
    message = f"{claim.description} claims {claim.point_count} points, but has {count}"
    require(count == claim.point_count or (claim.is_partial and count > claim.point_count), message)
    return True


def check_unboundedness(model: Model, status: str, time_limit: float) -> bool:
    result = model.solve_box(model.box, math.inf, time_limit)
    is_infeasible = result.bound == math.inf
    require(
        not math.isfinite(result.bound),
        f"the status is {status}, but HiGHS proves the bound {result.bound}",
    )
    require(
        not is_infeasible or status != "unbounded",
        "the status is unbounded, but HiGHS finds no feasible point",
    )
    return is_infeasible or result.is_unbounded
