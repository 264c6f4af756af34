"""Checks what submits create, and that every reply is one that the documentation allows."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations, pairwise

from ..history import COMMAND_LINE, INDETERMINATE_OUTCOMES, REFUSAL_OUTCOMES, JsonObject
from .index import HistoryIndex, Job, Violation

#: The documented answers to the workload's requests, besides `ok`.
ERROR_ANSWERS = {
    "submit": set(),
    "list": set(),
    "wait": set(),
    "status": {"unknown_job"},
    "audit": {"unknown_job"},
    "cancel": {"unknown_job"},
    "solution": {"unknown_job", "no_solution"},
    "update": {"unknown_job", "conflict"},
    "resume": {"unknown_job", "conflict"},
    "delete": {"unknown_job", "conflict"},
}
EXIT_CODES = {"ok": 0, "no_solution": 1, "outcome_unknown": 1, "no_quorum": 3}
#: Includes the election after a fault.
RELEASE_TIMEOUT_SECONDS = 30.0


def check_request_ids(index: HistoryIndex) -> Iterator[Violation]:
    request_ids: dict[str, str] = {}
    for job_id, request_id in index.observations:
        if request_ids.setdefault(job_id, request_id) != request_id:
            message = f"job id {job_id} denotes {request_ids[job_id]} and {request_id}"
            yield Violation("durability", message)
    jobs_by_request: dict[str, list[Job]] = defaultdict(list)
    for job in index.jobs:
        request_id = job.request["options"]["request_id"]
        jobs_by_request[request_id].append(job)
        submits = index.submits[request_id]
        if not any(submit.may_take_effect for submit in submits):
            attempts = " ".join(submit.describe() for submit in submits)
            yield Violation("P5", f"job {job.job_id} appeared after the refusals {attempts}")
    for request_id, jobs in jobs_by_request.items():
        for earlier, later in pairwise(jobs):
            if earlier.job_id == later.job_id:
                continue
            starts = [delete.start for delete in earlier.list_writes("delete")]
            if min(seen.operation.end for seen in later.observations) < min([math.inf, *starts]):
                message = f"{request_id} created the jobs {earlier.job_id} and {later.job_id}"
                yield Violation("request_id", message)


def is_waiting_for_predecessor(status: JsonObject) -> bool:
    reason = status.get("waiting_reason") or ""
    return reason.startswith(("queued until job", "retrying to read the solution"))


def has_started_after_release(older: Job, newer: Job) -> bool:
    """Returns whether `older` is known to have stopped waiting before `newer` started."""
    releases = [seen for seen in older.observations if not is_waiting_for_predecessor(seen.job)]
    if not releases:
        return False
    first = min((seen.operation for seen in releases), key=lambda operation: operation.end)
    return newer.submit_start > first.end or any(
        seen.job["status"] == "queued"
        and (seen.operation is first or seen.operation.start > first.end)
        for seen in newer.observations
    )


def check_releases(index: HistoryIndex) -> Iterator[Violation]:
    """Checks that a wait for `after` ends with that job, unless a fault delays it."""
    jobs = {job.job_id: job for job in index.jobs}
    for job in index.jobs:
        predecessor = jobs.get(job.request["options"].get("after"))
        if predecessor is None or predecessor.list_writes("resume"):
            continue
        end_times = [
            seen.operation.end
            for seen in predecessor.observations
            if seen.job["status"] not in ("queued", "running")
        ]
        due_time = max(min(end_times, default=math.inf), job.observations[0].operation.end)
        for seen in job.observations:
            operation = seen.operation
            faults = [fault for fault in index.history.intervals if fault.start < operation.end]
            delay_seconds = operation.start - max([due_time, *(fault.end for fault in faults)])
            if is_waiting_for_predecessor(seen.job) and delay_seconds > RELEASE_TIMEOUT_SECONDS:
                message = f"job {job.job_id} waits for job {predecessor.job_id}, which has ended"
                yield Violation("status", f"{message}, in {operation.describe()}")


def check_queue(index: HistoryIndex) -> Iterator[Violation]:
    """Checks that no job has started before an older one, without a documented reason.

    The reasons are a deadline that the older job lacks, a replacement, another priority, a `resume`
    of the older job, and a start while the older job waited for its `after`.
    A higher priority of the older job is no reason, unless an update may have set it later.
    """
    moved_ids = {
        job.job_id
        for job in index.jobs
        if any("priority" in write.request for write in job.list_writes("update"))
    }
    resumed_ids = {job.job_id for job in index.jobs if job.list_writes("resume")}
    jobs = {job.job_id: job for job in index.jobs}
    waiting_ids = {job.job_id for job in index.jobs if "after" in job.request["options"]}
    ordered_ids = jobs.keys() - resumed_ids - moved_ids
    # A recorded status omits the options.
    exempt_ids = moved_ids | {
        job.job_id for job in index.jobs if "replace" in job.request["options"]
    }
    deadline_ids = {job.job_id for job in index.jobs if "deadline" in job.request["options"]}
    priorities = {job.job_id: job.request["options"].get("priority", 0) for job in index.jobs}
    for operation in index.operations:
        for older, newer in combinations(operation.jobs, 2):
            if (
                (older["status"], newer["status"]) == ("queued", "running")
                and older["job_id"] in ordered_ids
                and newer["job_id"] not in exempt_ids
                and (newer["job_id"] not in deadline_ids or older["job_id"] in deadline_ids)
                and priorities[older["job_id"]] >= priorities.get(newer["job_id"], 0)
                and (
                    older["job_id"] not in waiting_ids
                    or (
                        newer["job_id"] in jobs
                        and has_started_after_release(jobs[older["job_id"]], jobs[newer["job_id"]])
                    )
                )
            ):
                message = f"job {newer['job_id']} overtook job {older['job_id']}"
                yield Violation("status", f"{message} in {operation.describe()}")


def check_allocation(index: HistoryIndex) -> Iterator[Violation]:
    """Checks that the jobs of one answer have no more workers and threads than the cluster."""
    for operation in index.operations:
        for field in ("worker_count", "thread_count"):
            assigned_count = sum(job.get(f"assigned_{field}", 0) for job in operation.jobs)
            if assigned_count > max((job.get(field, 0) for job in operation.jobs), default=0):
                message = f"the jobs have a total assigned_{field} of {assigned_count}"
                yield Violation("status", f"{message} in {operation.describe()}")


def check_outcomes(index: HistoryIndex) -> Iterator[Violation]:
    for operation in index.operations:
        allowed = {"ok", *ERROR_ANSWERS[operation.kind]}
        if not operation.is_permitted:
            allowed = {"forbidden", "unauthorized"}
        # `wait` continues through every outage. Its `timeout` is the end of the run.
        is_wait = operation.kind == "wait"
        allowed |= {"timeout"} if is_wait else REFUSAL_OUTCOMES | INDETERMINATE_OUTCOMES
        if operation.outcome not in allowed:
            yield Violation("status", f"{operation.describe()} is undocumented: {operation.text}")
        elif operation.address == COMMAND_LINE:
            expected_code = EXIT_CODES.get(operation.outcome, operation.exit_code)
            if operation.exit_code != expected_code:
                message = f"exited with {operation.exit_code}, not {expected_code}"
                yield Violation("status", f"{operation.describe()} {message}")
