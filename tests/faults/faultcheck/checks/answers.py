"""Checks each reply by itself against the oracles: P1, the validity in P3, and P4."""

import math
from collections.abc import Iterator
from contextlib import suppress

from ..history import SOLUTION_KINDS, JsonObject
from ..plan_models import PlanSpec, create_plan_model
from .index import HistoryIndex, Job, Violation

UNFINISHED_STATUSES = ("queued", "running", "cancelled")
#: A promise, whether it holds, and what it requires.
Condition = tuple[str, bool, str]


def check_statuses(index: HistoryIndex) -> Iterator[Violation]:
    for job in index.jobs:
        list_conditions = list_count_conditions
        if not job.request["options"].get("count"):
            list_conditions = list_optimization_conditions
        for seen in job.observations:
            for promise, is_met, requirement in list_conditions(job, seen.job):
                if not is_met:
                    message = f"{requirement}; got {seen.job} from {seen.operation.describe()}"
                    yield Violation(promise, f"{job.oracle.name}: {message}")


def list_count_conditions(job: Job, status: JsonObject) -> Iterator[Condition]:
    expected_count, count = job.oracle.point_count, status["solution_count"] or 0
    if expected_count is None:
        yield "harness", False, "the count of the model must be known"
        return
    yield "P4", count <= expected_count, f"the count must not exceed {expected_count}"
    if status["status"] not in UNFINISHED_STATUSES:
        yield "P1", status["status"] == "counted", "the job must end as counted"
        yield "P1", count >= expected_count, f"the final count must reach {expected_count}"
        yield "P1", status["open_node_count"] == 0, "a counted job must have no open node"


def list_optimization_conditions(job: Job, status: JsonObject) -> Iterator[Condition]:
    oracle, options = job.oracle, job.request["options"]
    sign, best_profit, tolerance = oracle.sign, oracle.best_profit, oracle.tolerance
    objective, bound, reference = status["objective"], status["bound"], sign * best_profit
    minimum_profit = sign * options["cutoff"] if "cutoff" in options else -math.inf
    if objective is not None:
        maximum_profit = best_profit + tolerance if oracle.is_optimal else math.inf
        is_attainable = minimum_profit <= sign * objective <= maximum_profit
        yield "P1", is_attainable, f"the objective must lie between the cutoff and {reference}"
    if bound is not None:
        yield "P3", sign * bound >= best_profit - tolerance, f"the bound must admit {reference}"
    gap = None
    if objective is not None and bound is not None:
        yield "P3", sign * bound >= sign * objective, "the bound must not pass the objective"
        gap = abs(objective - bound) / max(abs(objective), 1e-10)
        if status["status"] == "optimal":
            is_proven = abs(objective - bound) <= max(1e-6, 1e-9 * abs(objective))
            yield "P1", is_proven, "the bound must be within the optimality tolerance"
            gap = 0.0
        is_consistent = status["gap"] is not None and math.isclose(gap, status["gap"])
        yield "status", is_consistent, f"the gap must be {gap}"
    if status["status"] in UNFINISHED_STATUSES:
        return
    if status["status"] == "time_limit":
        limit = status["time_limit"]
        is_expired = limit is not None and status["elapsed_seconds"] >= limit
        yield "status", is_expired or "deadline" in options, "time_limit must follow a limit"
    elif best_profit < minimum_profit and (oracle.is_optimal or objective is None):
        yield "P1", status["status"] == "cutoff", "the job must end as cutoff"
    elif status["status"] == "gap_limit":
        is_within_gap = gap is not None and 0 < gap <= options.get("gap", 0) * (1 + 1e-9)
        yield "P1", is_within_gap, "gap_limit must have a positive gap within the requested one"
    else:
        is_optimal = status["status"] == "optimal" and all(
            value is not None and abs(value - reference) <= tolerance
            for value in (objective, bound)
        )
        yield "P1", is_optimal, f"the job must end as optimal with {reference}"


def check_solutions(index: HistoryIndex) -> Iterator[Violation]:
    for job in index.jobs:
        for seen in job.observations:
            operation = seen.operation
            if operation.kind not in SOLUTION_KINDS:
                continue
            text, reported = operation.text, seen.job["objective"]
            try:
                objective = None if text is None else job.oracle.evaluate(text)
            except ValueError as error:
                yield Violation("P1", f"{operation.describe()} returned a bad solution: {error}")
                continue
            if job.oracle.first_level and reported is None:
                continue
            if objective != reported and (
                None in (objective, reported) or abs(objective - reported) > job.oracle.tolerance
            ):
                message = f"has objective {objective}, but its status has {reported}"
                yield Violation("P1", f"the solution of {operation.describe()} {message}")
        solved = [seen for seen in job.observations if seen.job["objective"] is not None]
        solved_time = min((seen.operation.end for seen in solved), default=math.inf)
        for operation in job.operations:
            if operation.outcome == "no_solution" and operation.start > solved_time:
                message = f"{operation.describe()} follows an objective seen at {solved_time:.3f}"
                yield Violation("P2", message)


def check_plans(index: HistoryIndex) -> Iterator[Violation]:
    """Checks the `plan` of each job with penalties against the solution file of the same reply."""
    for job in index.jobs:
        if (
            job.request["options"].keys().isdisjoint(["relax_rows", "change_penalty"])
            or "plan_seed" not in job.request["model"]
        ):
            continue
        model = create_plan_model(PlanSpec(**job.request["model"]))
        for seen in job.observations:
            if seen.operation.kind not in SOLUTION_KINDS or not seen.operation.text:
                continue
            # `check_solutions` reports an infeasible solution.
            with suppress(ValueError):
                expected = model.describe_plan(model.parse_plan(seen.operation.text))
                if seen.job.get("plan") != expected:
                    message = f"has the plan {seen.job.get('plan')}, expected {expected}"
                    yield Violation("P1", f"{seen.operation.describe()} {message}")


def check_starts(index: HistoryIndex) -> Iterator[Violation]:
    """Checks that the reply to a request with a feasible start has a solution at least as good."""
    for job in index.jobs:
        oracle = job.oracle
        for seen in job.observations:
            if "start" not in seen.operation.request:
                continue
            start_objective = oracle.evaluate(seen.operation.request["start"])
            objective = seen.job["objective"]
            if objective is None or oracle.sign * (start_objective - objective) > oracle.tolerance:
                message = f"has the objective {objective}, but its start has {start_objective}"
                yield Violation("P2", f"job {job.job_id} in {seen.operation.describe()} {message}")
