"""Follows one large job, which may never finish: fetches its solutions and decides when it ends."""

import random
from collections.abc import Callable

from .history import JsonObject, Operation, Recorder, get_time

#: The range of running times after which a job with a solution and a bound is cancelled.
RUNNING_SECONDS = (8.0, 25.0)
#: The running time within which a job must have both, although its workers keep failing.
FIRST_RESULT_TIMEOUT_SECONDS = 60.0
SOLUTION_GAP_SECONDS = 1.0
#: This fraction of the jobs gets the reference as a start while the workers are improving theirs.
LATE_START_FRACTION = 0.25


class LargeJobWatcher:
    def __init__(
        self,
        request: JsonObject,
        reference_solution: str,
        generator: random.Random,
        send: Callable[..., Operation],
        recorder: Recorder,
    ) -> None:
        # A cutoff at the reference may hide every solution that a heuristic can find.
        has_cutoff = "cutoff" in request["options"]
        self._expected_fields = ["bound"] if has_cutoff else ["bound", "objective"]
        self._running_seconds = generator.uniform(*RUNNING_SECONDS)
        has_late_start = generator.random() < LATE_START_FRACTION
        self._late_start = reference_solution if has_late_start else None
        self._send = send
        self._recorder = recorder
        self._fetched_objective: float | None = None
        self._fetch_time = 0.0

    def should_cancel(self, job: JsonObject) -> bool:
        """Takes each status of the job, and fetches the solution if it is due."""
        is_due = get_time() > self._fetch_time + SOLUTION_GAP_SECONDS
        if is_due and job["objective"] != self._fetched_objective:
            self._send("solution", job["job_id"])
            self._fetched_objective, self._fetch_time = job["objective"], get_time()
        if self._late_start and job["elapsed_seconds"] > self._running_seconds / 2:
            self._send("update", job["job_id"], {"start": self._late_start})
            self._late_start = None
        has_result = all(job[name] is not None for name in self._expected_fields)
        limit = self._running_seconds if has_result else FIRST_RESULT_TIMEOUT_SECONDS
        if job["elapsed_seconds"] < limit:
            return False
        fields = " and ".join(self._expected_fields)
        description = f"large job {job['job_id']} has its {fields} after {limit:.0f} s"
        self._recorder.record_check("resumption", description, has_result)
        return True
