"""Checks that replies agree with the real-time order of the operations: P2, P3, linearizability."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from itertools import pairwise

from ..history import JsonObject, Operation
from .answers import UNFINISHED_STATUSES
from .index import HistoryIndex, Job, Violation

#: The promise that forbids each field of a status to fall back.
MONOTONE_FIELDS = {
    "objective": "P2",
    "bound": "P3",
    "node_count": "linearizability",
    "solution_count": "linearizability",
}


def get_rank(job: Job, field: str, status: JsonObject) -> float:
    """Maps the value of `field` to a number that must never decrease."""
    value: float | None = status[field]
    if value is None:
        return -math.inf
    return {"objective": job.oracle.sign, "bound": -job.oracle.sign}.get(field, 1) * value


def check_monotonicity(index: HistoryIndex) -> Iterator[Violation]:
    for job in index.jobs:
        for field, promise in MONOTONE_FIELDS.items():
            get_key = partial(get_rank, job, field)
            for earlier, later in job.pair_with_maximum(get_key):
                if get_key(later.job) < get_key(earlier.job):
                    yield Violation(
                        promise,
                        f"{field} of job {job.job_id} went from {earlier.job[field]} in "
                        f"{earlier.operation.describe()} to {later.job[field]} in "
                        f"{later.operation.describe()}",
                    )


def check_lifecycle(index: HistoryIndex) -> Iterator[Violation]:
    """Checks that the status moves forward, except where a cancel or a resume explains it."""

    def get_stage(status: JsonObject) -> int:
        stages = UNFINISHED_STATUSES
        return stages.index(status["status"]) if status["status"] in stages else len(stages)

    for job in index.jobs:
        cancels, resumes = job.list_writes("cancel"), job.list_writes("resume")
        cancel_time = min((cancel.start for cancel in cancels), default=math.inf)
        for seen in job.observations:
            is_cancelled = seen.job["status"] == "cancelled"
            if is_cancelled and seen.operation.end < cancel_time:
                message = f"job {job.job_id} is cancelled in {seen.operation.describe()}"
                yield Violation("linearizability", f"{message}, but no cancel took effect")
            if seen.operation.kind in ("cancel", "wait") and get_stage(seen.job) < 2:
                yield Violation("status", f"{seen.operation.describe()} left the job active")
        for earlier, later in job.pair_with_maximum(get_stage):
            is_resumed = earlier.job["status"] in UNFINISHED_STATUSES and any(
                earlier.operation.start < resume.latest_effect_time
                and resume.start < later.operation.end
                for resume in resumes
            )
            if get_stage(later.job) < get_stage(earlier.job) and not is_resumed:
                yield Violation(
                    "linearizability",
                    f"job {job.job_id} went from {earlier.job['status']} in "
                    f"{earlier.operation.describe()} to {later.job['status']} in "
                    f"{later.operation.describe()}",
                )


def check_existence(index: HistoryIndex) -> Iterator[Violation]:
    """Checks that a job exists from its first sighting until a delete, and never afterwards."""
    lists = [read for read in index.operations if read.kind == "list" and read.outcome == "ok"]
    listed_ids = [{status["job_id"] for status in read.jobs} for read in lists]
    for job in index.jobs:
        created_time = min(seen.operation.end for seen in job.observations)
        absences = [read for read in job.operations if read.outcome == "unknown_job"]
        absences += [
            read for read, ids in zip(lists, listed_ids, strict=True) if job.job_id not in ids
        ]
        absences = [read for read in absences if read.start > created_time]
        deletes = job.list_writes("delete")
        delete_start = min((delete.start for delete in deletes), default=math.inf)
        for absence in absences:
            if absence.end < delete_start:
                message = f"job {job.job_id}, seen at {created_time:.3f}, is missing in"
                yield Violation("durability", f"{message} {absence.describe()}")
        deleted_time = min(
            (operation.latest_effect_time for operation in deletes + absences), default=math.inf
        )
        for seen in job.observations:
            if seen.operation.start > deleted_time:
                message = f"job {job.job_id}, absent at {deleted_time:.3f}, is present in"
                yield Violation("linearizability", f"{message} {seen.operation.describe()}")


def merge_attempts(job: Job) -> dict[float, Operation]:
    """Returns the write of each time limit, from its first attempt to its first answer."""
    attempts: dict[float, list[Operation]] = defaultdict(list)
    for write in job.list_writes("update") + job.list_writes("resume"):
        if "time_limit" in write.request:
            attempts[write.request["time_limit"]].append(write)
    return {
        value: replace(
            min(writes, key=lambda write: write.latest_effect_time), start=writes[0].start
        )
        for value, writes in attempts.items()
    }


def check_register(index: HistoryIndex) -> Iterator[Violation]:
    """Decides whether each job's time limit is a linearizable register.

    Every value is written once, so the test of Gibbons and Korach is exact. A value must be current
    from the earliest end to the latest start among its write and reads. Two such zones must not
    overlap, and a value without a zone needs an instant outside the zones of all others.
    """
    for job in index.jobs:
        writes = merge_attempts(job)
        first_value = job.request["options"].get("time_limit")
        reads: dict[float | None, list[Operation]] = defaultdict(list)
        for seen in job.observations:
            value = seen.job["time_limit"]
            is_written = value in writes and writes[value].start < seen.operation.end
            if value == first_value or is_written:
                reads[value].append(seen.operation)
            else:
                message = f"{seen.operation.describe()} shows the time limit {value}"
                yield Violation("P5", f"{message}, whose update was refused or not yet sent")
        zones, windows = [], []
        for value in {first_value, *writes}:
            write = writes.get(value)
            ends = [write.latest_effect_time if write else -math.inf]
            starts = [write.start if write else -math.inf]
            earliest_end = min(ends + [read.end for read in reads[value]])
            latest_start = max(starts + [read.start for read in reads[value]])
            if earliest_end < latest_start:
                zones.append((earliest_end, latest_start, value))
            else:
                windows.append((latest_start, earliest_end, value))
        zones.sort(key=lambda zone: zone[0])
        conflicts = [(first, second) for first, second in pairwise(zones) if second[0] < first[1]]
        conflicts += [
            (zone, window)
            for zone in zones
            for window in windows
            if zone[0] < window[0] and window[1] < zone[1]
        ]
        for (start, end, value), (other_start, other_end, other_value) in conflicts:
            yield Violation(
                "linearizability",
                f"the time limit of job {job.job_id} was {value} from {start:.3f} to {end:.3f}, "
                f"but {other_value} between {other_start:.3f} and {other_end:.3f}",
            )
