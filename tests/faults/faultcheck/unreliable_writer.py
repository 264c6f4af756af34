"""Sends the writes of one job as an unreliable network delivers them: lost, twice or late."""

import random
import threading
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, replace

from .client import Credentials, HttpClient
from .history import INDETERMINATE_OUTCOMES, REFUSAL_OUTCOMES, JsonObject, Operation, Recorder

DELIVERY_FAULTS = ("lost_request", "lost_reply", "duplicate")


def is_answered(operation: Operation) -> bool:
    return operation.outcome not in INDETERMINATE_OUTCOMES | REFUSAL_OUTCOMES


@dataclass(frozen=True)
class Write:
    kind: str
    job_id: str | None
    request: JsonObject
    request_id: str


@dataclass
class UnreliableWriter:
    """The history gets the attempts up to the first answer. A later one must have no effect, so
    the history omits it, and the checks take any effect for one without a cause."""

    credentials: Credentials
    get_addresses: Callable[[], list[str]]
    record_operation: Callable[[Operation], Operation]
    recorder: Recorder
    is_stopped: threading.Event
    #: The writes of each kind so far, by all writers. Each kind gets the faults in turn.
    write_counts: Counter[str]

    def __post_init__(self) -> None:
        self.answered_writes: list[tuple[Write, Operation]] = []

    def send_write(self, kind: str, job_id: str | None, request: JsonObject) -> Operation:
        """Repeats a write until it is answered. Raises InterruptedError if the run stops."""
        write = Write(kind, job_id, request, uuid.uuid4().hex)
        self.write_counts[kind] += 1
        fault = DELIVERY_FAULTS[self.write_counts[kind] % len(DELIVERY_FAULTS)]
        with self.recorder.record_interval("fault", description=f"{fault} {kind}"):
            if fault == "duplicate":
                with ThreadPoolExecutor(2) as executor:
                    attempts = list(executor.map(self._send_attempt, [write] * 2))
            else:
                attempts = [self._send_attempt(write, is_truncated=fault == "lost_request")]
        for attempt in attempts:
            is_hidden = fault == "lost_reply" and is_answered(attempt)
            self.record_operation(
                replace(attempt, outcome="disconnected", jobs=[]) if is_hidden else attempt
            )
        while not is_answered(answer := self.record_operation(self._send_attempt(write))):
            self._wait_for_retry()
        for attempt in filter(is_answered, attempts):
            self._compare_outcomes(attempt, answer)
        self.answered_writes.append((write, answer))
        return answer

    def deliver_late(self, write: Write, answer: Operation) -> None:
        """Delivers an attempt of `write` that later writes may have overtaken."""
        with self.recorder.record_interval("fault", description=f"late {write.kind}"):
            while not is_answered(attempt := self._send_attempt(write)):
                self._wait_for_retry()
        self._compare_outcomes(answer, attempt)

    def _wait_for_retry(self) -> None:
        if self.is_stopped.wait(0.1):
            raise InterruptedError

    def _send_attempt(self, write: Write, is_truncated: bool = False) -> Operation:
        address = random.choice(self.get_addresses())
        with closing(HttpClient(self.credentials)) as client:
            return client.send(
                address, write.kind, write.job_id, write.request, write.request_id, is_truncated
            )

    def _compare_outcomes(self, first: Operation, second: Operation) -> None:
        outcomes = [
            (attempt.outcome, [job["job_id"] for job in attempt.jobs])
            for attempt in (first, second)
        ]
        description = f"{first.describe()} and {second.describe()} have one outcome: {outcomes}"
        self.recorder.record_check("request_id", description, outcomes[0] == outcomes[1])
