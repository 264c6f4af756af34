"""The record of one run: a JSON Lines file of operations, intervals and expectations."""

import json
import math
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

WRITE_KINDS = {"submit", "update", "cancel", "resume", "delete"}
#: The description of the interval in which the cluster version rose.
VERSION_RISE = "raised_version"
SOLUTION_KINDS = {"solution", "wait"}
#: Outcomes that state something about the ledger, and so need a quorum.
ANSWER_OUTCOMES = {"ok", "unknown_job", "no_solution", "conflict", "forbidden"}
#: Outcomes after which a write may still take effect, at any later time.
INDETERMINATE_OUTCOMES = {"outcome_unknown", "disconnected", "timeout"}
#: Outcomes that promise that nothing changed. `not_sent` is a failure to connect.
REFUSAL_OUTCOMES = {"no_quorum", "not_leader", "not_sent"}
#: The address of operations that ran the command line, which chooses replicas by itself.
COMMAND_LINE = "command_line"
#: The address of a submit that another program sent.
EXTERNAL_CLIENT = "external_client"

_UNIX_TIME_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    """Returns Unix time on a monotonic clock, comparable with times from other programs."""
    return time.monotonic() + _UNIX_TIME_OFFSET


@dataclass
class Operation:
    """One request and its reply. `outcome` is `ok` or an error code; `jobs` are the statuses."""

    kind: str
    address: str
    start: float
    end: float
    outcome: str
    job_id: str | None = None
    request: JsonObject = field(default_factory=dict)
    jobs: list[JsonObject] = field(default_factory=list)
    text: str | None = None
    exit_code: int | None = None
    #: Whether the role of the sender permits the request.
    is_permitted: bool = True

    @property
    def may_take_effect(self) -> bool:
        return self.is_permitted and self.outcome in ("ok", *INDETERMINATE_OUTCOMES)

    @property
    def latest_effect_time(self) -> float:
        return math.inf if self.outcome in INDETERMINATE_OUTCOMES else self.end

    def describe(self) -> str:
        job = f" job {self.job_id}" if self.job_id else ""
        times = f"{self.start:.3f} to {self.end:.3f}"
        return f"[{self.kind}{job} at {self.address}, {times}: {self.outcome}]"


@dataclass
class Interval:
    """A period in which `kind` held for the replicas at `addresses`.

    `no_quorum`: they could not reach a majority throughout. `paused`: they may have been frozen or
    unreachable for clients. `fault`: informational, named by `description`.
    """

    kind: str
    start: float
    end: float
    addresses: list[str] = field(default_factory=list)
    description: str = ""


@dataclass
class Expectation:
    """The result of a check that needs the live cluster, such as a wait for progress."""

    promise: str
    description: str
    is_met: bool
    start: float
    end: float


@dataclass
class History:
    """`directory` holds the model files that the submits name."""

    operations: list[Operation] = field(default_factory=list)
    intervals: list[Interval] = field(default_factory=list)
    expectations: list[Expectation] = field(default_factory=list)
    directory: Path = Path()


def read_history(directory: Path) -> History:
    history = History(directory=directory)
    for path in sorted(directory.glob("history*.jsonl")):
        for line in path.read_text().splitlines():
            record = json.loads(line)
            match record.pop("type"):
                case "Operation":
                    history.operations.append(Operation(**record))
                case "Interval":
                    history.intervals.append(Interval(**record))
                case "Expectation":
                    history.expectations.append(Expectation(**record))
                case unknown_type:
                    raise ValueError(f"{path}: unknown record type {unknown_type!r}")
    return history


class Recorder:
    """Appends records to a history file, from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()

    def append(self, record: Operation | Interval | Expectation) -> None:
        fields = asdict(record)
        for job in fields.get("jobs", []):
            # They would double the file. The submit's request has them.
            job.pop("options", None)
        line = json.dumps({"type": type(record).__name__, **fields}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")

    def switch_file(self, path: Path) -> None:
        with self._lock:
            self._file.close()
            self._file = path.open("w", buffering=1)

    def record_check(self, promise: str, description: str, is_met: bool) -> None:
        self.append(Expectation(promise, description, is_met, get_time(), get_time()))

    @contextmanager
    def record_interval(
        self, kind: str, addresses: Iterable[str] = (), description: str = ""
    ) -> Iterator[None]:
        start = get_time()
        try:
            yield
        finally:
            self.append(Interval(kind, start, get_time(), list(addresses), description))

    def close(self) -> None:
        self._file.close()
