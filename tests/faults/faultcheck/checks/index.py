"""Groups a history by job and by request id."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from ..history import History, JsonObject, Operation
from ..models import Model, ModelSpec, create_model


@dataclass(frozen=True)
class Violation:
    promise: str
    message: str


@dataclass(frozen=True)
class Observation:
    """One job's status, which held at some instant during `operation`."""

    operation: Operation
    job: JsonObject


@dataclass(frozen=True)
class Job:
    """What was submitted and seen. `observations` are ordered by the start of their operations."""

    job_id: str
    request: JsonObject
    observations: list[Observation]
    operations: list[Operation]

    @property
    def spec(self) -> ModelSpec:
        return ModelSpec(**self.request["model"])

    @property
    def model(self) -> Model:
        return create_model(self.spec)

    def list_writes(self, kind: str) -> list[Operation]:
        """Returns the operations of `kind` that took effect or may have."""
        return [write for write in self.operations if write.kind == kind and write.may_take_effect]

    def pair_with_maximum(
        self, get_key: Callable[[JsonObject], float]
    ) -> Iterator[tuple[Observation, Observation]]:
        """Pairs each observation with the one of highest key that ended before it started."""
        by_end = sorted(self.observations, key=lambda observation: observation.operation.end)
        index, maximum = 0, None
        for later in self.observations:
            while by_end[index].operation.end < later.operation.start:
                if maximum is None or get_key(by_end[index].job) >= get_key(maximum.job):
                    maximum = by_end[index]
                index += 1
            if maximum is not None:
                yield maximum, later


class HistoryIndex:
    def __init__(self, history: History) -> None:
        self.history = history
        self.operations = sorted(history.operations, key=lambda operation: operation.start)
        self.submits: dict[str, list[Operation]] = defaultdict(list)
        #: Keyed by job id and request id, so that a reused job id does not mix two models.
        self.observations: dict[tuple[str, str], list[Observation]] = defaultdict(list)
        operations_by_job: dict[str | None, list[Operation]] = defaultdict(list)
        for operation in self.operations:
            operations_by_job[operation.job_id].append(operation)
            if operation.kind == "submit":
                self.submits[operation.request["options"]["request_id"]].append(operation)
            for job in operation.jobs:
                key = job["job_id"], job["request_id"]
                self.observations[key].append(Observation(operation, job))
        #: The jobs of this history's clients. A cluster may also hold the jobs of others.
        self.jobs = [
            Job(job_id, self.submits[request_id][0].request, seen, operations_by_job[job_id])
            for (job_id, request_id), seen in self.observations.items()
            if request_id in self.submits
        ]
