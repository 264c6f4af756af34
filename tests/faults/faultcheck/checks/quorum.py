"""Checks the replies against what the fault injectors recorded: P5, and recovery."""

from collections.abc import Iterator

from ..history import ANSWER_OUTCOMES
from .index import HistoryIndex, Violation

REPLY_TIME_LIMIT_SECONDS = 10.0


def check_silence(index: HistoryIndex) -> Iterator[Violation]:
    """Checks that a replica without a quorum answers nothing, not even with a current value."""
    for interval in index.history.intervals:
        if interval.kind != "no_quorum":
            continue
        for operation in index.operations:
            if (
                operation.outcome in ANSWER_OUTCOMES
                and operation.address in interval.addresses
                and interval.start < operation.start
                and operation.end < interval.end
            ):
                period = f"from {interval.start:.3f} to {interval.end:.3f}"
                yield Violation("P5", f"{operation.describe()} had no quorum {period}")


def check_reply_times(index: HistoryIndex) -> Iterator[Violation]:
    """Checks that a request is answered or refused in time, unless its replica was frozen."""
    pauses = [interval for interval in index.history.intervals if interval.kind == "paused"]
    file_job_ids = {job.job_id for job in index.jobs if "path" in job.request["model"]}
    for operation in index.operations:
        seconds = operation.end - operation.start
        if seconds <= REPLY_TIME_LIMIT_SECONDS or operation.kind == "wait":
            continue
        # The limit does not apply to transfers of megabytes.
        is_large_export = operation.kind == "audit" and operation.job_id in file_job_ids
        if is_large_export or "path" in operation.request.get("model", {}):
            continue
        seconds -= sum(
            max(0.0, min(pause.end, operation.end) - max(pause.start, operation.start))
            for pause in pauses
            if operation.address in pause.addresses
        )
        if seconds > REPLY_TIME_LIMIT_SECONDS:
            yield Violation("reply_time", f"{operation.describe()} took {seconds:.1f} s")


def check_expectations(index: HistoryIndex) -> Iterator[Violation]:
    for expectation in index.history.expectations:
        if not expectation.is_met:
            period = f"{expectation.start:.3f} to {expectation.end:.3f}"
            yield Violation(expectation.promise, f"not met, {period}: {expectation.description}")
    if not index.jobs:
        yield Violation("harness", "the history holds no job, so nothing was checked")
