"""Checks P1 to P3 for the first of two objective levels.

The other checks see the last level, and only while the first one has its optimal value.
"""

import math
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

from ..history import SOLUTION_KINDS, JsonObject
from .answers import UNFINISHED_STATUSES, Condition
from .index import HistoryIndex, Job, Observation, Violation
from .oracles import FirstLevel


def check_levels(index: HistoryIndex) -> Iterator[Violation]:
    for job in index.jobs:
        if (level := job.oracle.first_level) is None:
            continue
        for seen in job.observations:
            for promise, is_met, requirement in list_level_conditions(job, level, seen):
                if not is_met:
                    message = f"{requirement}; got {seen.job} from {seen.operation.describe()}"
                    yield Violation(promise, f"{job.oracle.name}: {message}")
        for promise, get_key in [("P2", get_plan_rank), ("P3", get_bound_rank)]:
            for earlier, later in job.pair_with_maximum(partial(get_key, job)):
                if get_key(job, later.job) < get_key(job, earlier.job):
                    yield Violation(
                        promise,
                        f"the levels of job {job.job_id} went from {earlier.job['levels']} in "
                        f"{earlier.operation.describe()} to {later.job['levels']} in "
                        f"{later.operation.describe()}",
                    )
        solved = [seen for seen in job.observations if get_plan_rank(job, seen.job) > -math.inf]
        solved_time = min((seen.operation.end for seen in solved), default=math.inf)
        for operation in job.operations:
            if operation.outcome == "no_solution" and operation.start > solved_time:
                message = f"{operation.describe()} follows a value seen at {solved_time:.3f}"
                yield Violation("P2", message)


def check_upgraded_plans(index: HistoryIndex) -> Iterator[Violation]:
    """Checks that a job keeps the values of its plan when an upgrade withdraws its claims."""
    for job in index.upgraded_jobs:
        for earlier, later in job.pair_with_maximum(partial(get_plan_rank, job)):
            if get_plan_rank(job, later.job) < get_plan_rank(job, earlier.job):
                message = f"{later.operation.describe()} has {later.job}, after {earlier.job}"
                yield Violation("P2", message)
        optima = {
            seen.job["objective"] for seen in job.observations if seen.job["status"] == "optimal"
        }
        for seen in job.observations:
            if seen.job["status"] == "unverified" and not optima <= {seen.job["objective"]}:
                message = f"{seen.operation.describe()} has {seen.job}, after the optimum {optima}"
                yield Violation("P2", message)


def get_plan_rank(job: Job, status: JsonObject) -> float:
    objective = status["levels"][0]["objective"]
    return -math.inf if objective is None else float(job.oracle.sign * objective)


def get_bound_rank(job: Job, status: JsonObject) -> float:
    bound = status["levels"][0]["bound"]
    return -math.inf if bound is None else float(-job.oracle.sign * bound)


def list_level_conditions(job: Job, level: FirstLevel, seen: Observation) -> Iterator[Condition]:
    status, optimum = seen.job, job.oracle.sign * level.best_profit
    (first, last), profit = status["levels"], get_plan_rank(job, status)
    yield "P1", profit <= level.best_profit, f"the first level must not pass {optimum}"
    is_valid = -get_bound_rank(job, status) >= level.best_profit
    yield "P3", is_valid, f"the first level's bound must admit {optimum}"
    if first["is_proven"]:
        yield "P1", first["objective"] == optimum, f"a proven first level must be {optimum}"
    if status["status"] not in UNFINISHED_STATUSES:
        yield "P1", first["is_proven"], "a job without a gap must prove its first level"
    if seen.operation.kind in SOLUTION_KINDS and (text := seen.operation.text):
        # `check_solutions` reports an infeasible solution.
        with suppress(ValueError):
            is_within_limit = level.evaluate(text) >= profit - level.tolerance
            yield "P2", is_within_limit, "the solution must keep the first level's value"
            is_consistent = last["objective"] in (None, job.oracle.evaluate(text))
            yield "P1", is_consistent, "the solution must have the last level's value"
