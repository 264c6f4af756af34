"""Groups a history by job and by request id."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path

from ..history import SOLUTION_KINDS, VERSION_RISE, History, JsonObject, Operation
from ..models import ModelSpec
from ..plan_models import PlanSpec
from .oracles import Oracle, create_file_oracle, create_generated_oracle, create_plan_oracle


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
    oracle: Oracle
    #: The start of the first submit with the job's request id.
    submit_start: float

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


def hide_provisional_level(seen: Observation, oracle: Oracle) -> Observation:
    """Removes the last level's values while they rest on a first level that is not optimal."""
    level = oracle.first_level
    if level is None or seen.job["levels"][0]["objective"] == oracle.sign * level.best_profit:
        return seen
    return Observation(seen.operation, seen.job | dict.fromkeys(("objective", "bound", "gap")))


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
        self._file_oracles: dict[str, Oracle] = {}
        #: The jobs of this history's clients. A cluster may also hold the jobs of others.
        self.jobs: list[Job] = []
        #: The whole of each job whose parts are in `jobs`.
        self.upgraded_jobs: list[Job] = []
        for (job_id, request_id), seen in self.observations.items():
            if request_id in self.submits:
                submit = self.submits[request_id][0]
                request, operations = submit.request, operations_by_job[job_id]
                oracle = self._get_oracle(request)
                seen = [hide_provisional_level(observation, oracle) for observation in seen]
                self._add_job(Job(job_id, request, seen, operations, oracle, submit.start))

    def _add_job(self, job: Job) -> None:
        """Splits a job with levels at the rise of the cluster version, which withdraws its claims.

        The part after the rise is absent for a job that had ended, and so is `unverified`.
        """
        rise = next((it for it in self.history.intervals if it.description == VERSION_RISE), None)
        if not (rise and job.oracle.first_level and job.observations[0].operation.start < rise.end):
            self.jobs.append(job)
            return
        self.upgraded_jobs.append(job)
        earlier = [seen for seen in job.observations if seen.operation.end < rise.start]
        later = [seen for seen in job.observations if seen.operation.start > rise.end]
        later = [seen for seen in later if seen.job["status"] != "unverified"]
        self.jobs += [replace(job, observations=part) for part in (earlier, later) if part]

    def _get_oracle(self, request: JsonObject) -> Oracle:
        model = request["model"]
        if "plan_seed" in model:
            return create_plan_oracle(PlanSpec(**model))
        if "path" not in model:
            return create_generated_oracle(ModelSpec(**model))
        if model["path"] not in self._file_oracles:
            self._file_oracles[model["path"]] = create_file_oracle(
                self.history.directory / Path(model["path"]).name,
                model["answer"],
                request["options"].get("count", False),
                self._list_solutions(model),
            )
        return self._file_oracles[model["path"]]

    def _list_solutions(self, model: JsonObject) -> Iterator[str]:
        """Yields the solution files that any job of `model` returned."""
        for (_, request_id), observations in self.observations.items():
            if request_id in self.submits and self.submits[request_id][0].request["model"] == model:
                for seen in observations:
                    if seen.operation.kind in SOLUTION_KINDS and seen.operation.text:
                        yield seen.operation.text
