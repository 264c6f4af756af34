"""Options and results. Objective values are in the model's own sense."""

import copy
import dataclasses
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any, Literal, Self, TypedDict, TypeGuard, TypeVar

from .errors import ShunterError

StrPath = str | os.PathLike[str]
# A solution file, or values by variable name. A plain mapping leaves omitted variables undecided.
Assignment = StrPath | Mapping[str, float]
JobState = Literal[
    "queued",
    "running",
    "optimal",
    "gap_limit",
    "time_limit",
    "cancelled",
    "infeasible",
    "cutoff",
    "unbounded",
    "infeasible_or_unbounded",
    "counted",
    "failed",
    "unverified",
]


DualModel = Literal["fixed", "relaxation"]
Role = Literal["viewer", "submitter", "admin"]


class JobUpdate(TypedDict, total=False):
    """The options that `Client.update_job` and `Client.resume_job` change."""

    gap: float
    time_limit: float | None
    deadline: datetime | None
    start: Assignment
    priority: int
    max_threads: int | None
    stall_time: float | None


class JobOptions(JobUpdate, total=False):
    """The job options of the command line, with underscores for hyphens."""

    name: str
    format: str
    fix: Assignment
    decomposition: StrPath
    start_job: str
    replace: bool
    after: str
    pool_size: int
    min_distance: int
    cutoff: float
    count: bool
    audit: bool
    seed: int
    # The values of `--set` by name, such as {"heuristic.rins": False}.
    settings: Mapping[str, bool | float | str]
    request_id: str
    # One or several of "PATTERN" and "PATTERN=PENALTY".
    relax_rows: str | Sequence[str]
    change_penalty: float
    feasibility_tolerance: float
    # The field of the HTTP API, which the Pyomo plugin sets. Only for a cluster.
    variable_keys: StrPath


class ViolatedRow(TypedDict):
    """A relaxed row whose `activity` is `violation` beyond `limit`."""

    name: str
    violation: float
    activity: float
    limit: float
    penalty: float


class PlanSummary(TypedDict):
    """The best solution of a job with `relax_rows` or `change_penalty`."""

    true_cost: float
    change_count: int | None
    changed_variable_count: int | None
    violated_row_count: int
    total_violation: float
    # The 100 largest violations.
    violated_rows: list[ViolatedRow]


class JobEvent(TypedDict):
    """A user's change to a job."""

    time: str
    user: str
    action: Literal["submitted", "updated", "resumed", "cancelled", "replaced", "deleted"]
    detail: str | None


class LogLine(TypedDict):
    """A line of the solver's log, at the running time `elapsed_seconds`."""

    elapsed_seconds: float
    text: str


class LevelStatus(TypedDict):
    """One level of a prioritized objective."""

    name: str
    is_maximization: bool
    objective: float | None
    plan_objective: float | None
    bound: float | None
    is_proven: bool
    is_current: bool
    elapsed_seconds: float


@dataclasses.dataclass(frozen=True)
class JobStatus:
    """The committed state of a job. `fields` holds the whole JSON object."""

    job_id: str
    status: JobState
    objective: float | None
    bound: float | None
    gap: float | None
    node_count: int
    open_node_count: int
    solution_count: int | None
    phase: str
    waiting_reason: str | None
    detail: str | None
    elapsed_seconds: float
    worker_count: int
    thread_count: int
    warnings: list[str]
    fields: Mapping[str, Any] = dataclasses.field(repr=False)

    @classmethod
    def parse_json(cls, body: Mapping[str, Any]) -> Self:
        names = [field.name for field in dataclasses.fields(cls) if field.name != "fields"]
        return cls(**{name: body[name] for name in names}, fields=body)

    @property
    def plan(self) -> PlanSummary | None:
        return self.fields.get("plan")

    @property
    def levels(self) -> list[LevelStatus]:
        """The objective levels, if there are several. `objective` is that of the last one."""
        return list(self.fields.get("levels", ()))

    @property
    def assigned_thread_count(self) -> int:
        """The threads that this job has now. `thread_count` is that of the cluster."""
        return int(self.fields.get("assigned_thread_count", 0))

    @property
    def has_solution(self) -> bool:
        return (self.levels[0]["objective"] if self.levels else self.objective) is not None

    @property
    def is_finished(self) -> bool:
        return self.status not in ("queued", "running")


@dataclasses.dataclass(frozen=True)
class Duals:
    """The nonzero duals and reduced costs by name. Unless `is_optimal`, they are estimates."""

    is_optimal: bool
    objective: float
    rows: dict[str, float] = dataclasses.field(repr=False)
    reduced_costs: dict[str, float] = dataclasses.field(repr=False)

    @classmethod
    def parse_json(cls, body: Mapping[str, Any]) -> Self:
        rows, costs = (
            {entry["name"]: entry["value"] for entry in body[key]}
            for key in ("duals", "reduced_costs")
        )
        return cls(body["is_optimal"], body["objective"], rows, costs)


@dataclasses.dataclass(frozen=True)
class Result:
    """A job's status and its best solution at the same instant."""

    job: JobStatus
    # The nonzero variables by name, or None if the job has no solution.
    values: dict[str, float] | None = dataclasses.field(repr=False)
    # With the option `duals` of `solve`, and a solution.
    duals: Duals | None = None


class SolutionValues(dict[str, float]):
    """The nonzero variables of a solution. As a start, it sets all others to 0."""

    # The zeros that the solution file lists, because `fix` needs them.
    zero_names: tuple[str, ...] = ()
    # The first line of that file, from which `fix` knows that a violated row is no rounding.
    header: str = "=obj= 0"

    def __init__(self, values: Mapping[str, float] | Iterable[tuple[str, float]] = ()) -> None:
        super().__init__(values)
        self.zero_names = tuple(name for name, value in self.items() if value == 0)
        for name in self.zero_names:
            del self[name]
        self.nonzero_names = frozenset(self)

    def copy(self) -> Self:
        return copy.copy(self)


ValuesType = TypeVar("ValuesType", bound=SolutionValues)


def is_complete_solution(values: Mapping[str, float]) -> TypeGuard[SolutionValues]:
    """Removing a variable from `SolutionValues` makes it a partial start."""
    return isinstance(values, SolutionValues) and values.keys() >= values.nonzero_names


def include_listed_zeros(values: Mapping[str, float]) -> Mapping[str, float]:
    """Return `values` with the zeros of its solution file, if it is a complete solution."""
    if isinstance(values, SolutionValues) and values.zero_names and is_complete_solution(values):
        return {**dict.fromkeys(values.zero_names, 0.0), **values}
    return values


def inherit_header(values: ValuesType, source: Mapping[str, float]) -> ValuesType:
    if isinstance(source, SolutionValues):
        values.header = source.header
    return values


def rename_variables(values: Mapping[str, float], rename: Callable[[str], str]) -> dict[str, float]:
    renamed = {rename(name): value for name, value in include_listed_zeros(values).items()}
    if not is_complete_solution(values):
        return renamed
    return inherit_header(SolutionValues(renamed), values)


def parse_solution(text: str) -> SolutionValues:
    """Parse a solution file as Shunter writes it. A name may contain spaces."""
    header, *lines = text.split("\n")
    entries = (line.rsplit(" ", 1) for line in lines if line)
    values = SolutionValues((name, float(value)) for name, value in entries)
    values.header = header
    return values


def read_file(path: StrPath) -> bytes:
    """Read an input file, and raise the error that the command line reports for it."""
    try:
        return Path(path).read_bytes()
    except OSError as error:
        raise ShunterError("bad_file", f"cannot read {path}: {error.strerror}") from error


def needs_header(key: str, options: Mapping[str, Any]) -> bool:
    """Return whether the job's model depends on the `header` of the assignment `options[key]`.

    A repeated submit has to send the same bytes, also after an upgrade from 0.3.0.
    """
    relaxations = options.get("relax_rows")
    return key == "fix" and relaxations is not None and len(relaxations) > 0


def encode_assignment(assignment: Assignment, *, keeps_header: bool = False) -> bytes:
    """Return the content of a solution file for `assignment`."""
    if not isinstance(assignment, Mapping):
        return read_file(assignment)
    entries = include_listed_zeros(assignment).items()
    text = "".join(f"{name} {float(value)!r}\n" for name, value in entries)
    if is_complete_solution(assignment):
        header = assignment.header if keeps_header else SolutionValues.header
        return f"{header}\n{text}".encode()
    # The reader refuses an empty file, and takes such a first line for a header. Gurobi's
    # comment, whose objective is unused, prevents both and leaves omitted variables undecided.
    if not text or text.lower().startswith(("=obj=", "objective value:")):
        text = "# Objective value = 0\n" + text
    return text.encode()


def convert_numpy_values(options: Mapping[str, Any]) -> dict[str, Any]:
    """Replace NumPy's scalars and arrays by the built-in types."""
    return {
        key: value.tolist() if hasattr(value, "tolist") else value for key, value in options.items()
    }


def format_deadline(deadline: datetime) -> str:
    """Format `deadline` as RFC 3339. A naive value is local time, as everywhere in Python."""
    # The `astimezone` of a `pandas.Timestamp` needs an argument, and refuses a naive value.
    return datetime.fromisoformat(deadline.isoformat()).astimezone().isoformat()


def validate_option_names(options: Mapping[str, object], schema: type) -> None:
    """Raise TypeError for a key of `options` that the TypedDict `schema` lacks."""
    if unknown_names := sorted(options.keys() - schema.__annotations__.keys()):
        expected_names = ", ".join(schema.__annotations__)
        raise TypeError(f"unknown option {unknown_names[0]!r}; expected one of: {expected_names}")
