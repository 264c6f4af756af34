"""The order of a job's solutions, as its statuses show it."""

import math

from .types import JobStatus

#: Exceeds the difference up to which a job takes two values of a level for a tie.
TIE_TOLERANCE = 1e-6


def may_have_better_solution(job: JobStatus, last_job: JobStatus | None) -> bool:
    """With objective levels, a better solution can leave every objective unchanged."""
    if last_job is None:
        return job.has_solution
    rank, last_rank = compute_solution_rank(job), compute_solution_rank(last_job)
    if rank != last_rank or not job.levels:
        return rank < last_rank
    return job.fields["revision"] != last_job.fields["revision"] and not has_lost_tie(job, last_job)


def has_lost_tie(job: JobStatus, last_job: JobStatus) -> bool:
    """Return whether the solution of `job` is worse at the levels without an objective."""
    for level, last_level in zip(job.levels, last_job.levels, strict=True):
        value, last_value = level.get("plan_objective"), last_level.get("plan_objective")
        if level["objective"] is None and value is not None and last_value is not None:
            loss = last_value - value if level["is_maximization"] else value - last_value
            if not 0 <= loss <= TIE_TOLERANCE * max(abs(last_value), 1):
                return loss > 0
    return False


def compute_solution_rank(job: JobStatus) -> list[float]:
    """Return a key that is lower for better objectives of `job`."""
    values = [(level["objective"], level["is_maximization"]) for level in job.levels]
    values.append((job.objective, job.fields["model"]["is_maximization"]))
    return [
        math.inf if value is None else -value if is_maximization else value
        for value, is_maximization in values
    ]
