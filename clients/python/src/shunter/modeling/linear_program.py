"""Solves the snapshots of one linear program in a session, each from the last basis."""

import itertools
import math
import time
import weakref
from collections.abc import Mapping
from numbers import Real
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..output_files import check_output_paths
from ..progress import open_log
from ..solver import require_binary
from ..types import Duals, JobStatus, Result, SolutionValues
from .session import SESSION_POOL, Session, SessionEndedError
from .snapshot import Snapshot
from .solution import REQUIREMENTS, BasisStatus, Solution, name_nonzeros
from .storage import Matrix
from .validation import Indices

# The options that a session takes, with the largest value of each number. The gaps and the seed
# have no effect on a linear program.
NUMBER_LIMITS = {
    "time_limit": 1e15,
    "feasibility_tolerance": 0.01,
    "gap": 1e15,
    "absolute_gap": math.inf,
}
OTHER_OPTIONS = ("verbose", "log_file", "executable")
LIMIT_VECTORS = ("costs", "column_lower", "column_upper", "row_lower", "row_upper")
MAX_NAMED_ROW_COUNT = 20
MODEL_IDS = itertools.count()


def is_session_option(name: str, value: Any) -> bool:
    """A job handles all other options, and also reports each invalid value."""
    if name in NUMBER_LIMITS:
        return isinstance(value, Real) and 0 <= float(value) <= NUMBER_LIMITS[name]
    if name in ("threads", "seed"):
        return isinstance(value, int | np.integer) and (name == "threads") <= int(value) < 2**31
    return name in OTHER_OPTIONS or (name == "duals" and value in ("fixed", "relaxation"))


class LinearProgram:
    def __init__(self) -> None:
        self._model_id = next(MODEL_IDS)
        # The session that holds `_loaded_snapshot`.
        self._session: Session | None = None
        self._loaded_snapshot: Snapshot | None = None
        self._release_model: Any = None
        self._running_session: Session | None = None
        self._is_stopped = False
        self._binaries: dict[Any, str] = {}
        self._last_basis: Solution | None = None
        # The statuses that the user has set since the last solve, by id.
        self.column_statuses: dict[int, BasisStatus] = {}
        self.row_statuses: dict[int, BasisStatus] = {}

    def stop_solve(self) -> None:
        if (session := self._running_session) is not None:
            self._is_stopped = True
            session.kill_process()

    def solve_snapshot(self, snapshot: Snapshot, options: Mapping[str, Any]) -> Solution:
        if (log_file := options.get("log_file")) is not None:
            check_output_paths({"log_file": log_file}, {})
        # The search for the binary takes longer than a small solve.
        if (executable := options.get("executable")) not in self._binaries:
            self._binaries[executable] = require_binary(executable)
        options = {**options, "executable": self._binaries[executable]}
        start_seconds, self._is_stopped = time.perf_counter(), False
        try:
            reply = self._request_solve(snapshot, options)
        except SessionEndedError:
            # The child held only a cache, so a new one can repeat the solve.
            reply = self._request_solve(snapshot, options)
        solution = create_solution(snapshot, options, reply, time.perf_counter() - start_seconds)
        if "column_statuses" in reply:
            self._last_basis, self.column_statuses, self.row_statuses = solution, {}, {}
        if options.get("verbose") or log_file is not None:
            with open_log(bool(options.get("verbose")), log_file) as log:
                log.record_status(solution.job)
                log.record_outcome(solution.job)
        return solution

    def _request_solve(self, snapshot: Snapshot, options: Mapping[str, Any]) -> dict[str, Any]:
        if self._is_stopped:
            return {"status": "cancelled"}
        fields = {
            "command": "solve",
            "model_id": self._model_id,
            "objective_offset": snapshot.objective_offset,
            "is_maximization": snapshot.is_maximization,
        }
        for name, convert in (
            ("threads", int),
            ("time_limit", float),
            ("feasibility_tolerance", float),
        ):
            if name in options:
                fields[name] = convert(options[name])
        with SESSION_POOL.borrow_session(options["executable"], self._session) as session:
            if session is not self._session:
                self._move_to_session(session)
            arrays, self._loaded_snapshot = self._list_changes(snapshot), None
            self._running_session = session
            try:
                reply = session.exchange_messages(fields, arrays)
            finally:
                self._running_session = None
        self._loaded_snapshot = snapshot
        return reply

    def _move_to_session(self, session: Session) -> None:
        if self._release_model is not None:
            self._release_model()
        self._session, self._loaded_snapshot = session, None
        self._release_model = weakref.finalize(self, session.released_ids.append, self._model_id)

    def _list_changes(self, snapshot: Snapshot) -> dict[str, NDArray[Any]]:
        """Return the arrays that the session lacks. It gets each one whole."""
        loaded, matrix = self._loaded_snapshot, snapshot.matrix
        has_matrix = loaded is not None and loaded.matrix is matrix
        arrays = {
            name: getattr(snapshot, name)
            for name in LIMIT_VECTORS
            if not has_matrix or (getattr(snapshot, name) != getattr(loaded, name)).any()
        }
        if not has_matrix:
            arrays |= list_matrix_arrays(matrix)
        if self.column_statuses or self.row_statuses or (loaded is None and self._last_basis):
            arrays["statuses"] = self._build_basis(snapshot)
        return arrays

    def _build_basis(self, snapshot: Snapshot) -> NDArray[np.uint8]:
        def list_statuses(kind: str, ids: Indices, default: BasisStatus) -> list[int]:
            statuses = {}
            if (last := self._last_basis) is not None:
                last_ids = getattr(last.snapshot, f"{kind}_ids").tolist()
                last_statuses = last.vectors[f"{kind}_statuses"].tolist()
                statuses = dict(zip(last_ids, last_statuses, strict=True))
            statuses |= getattr(self, f"{kind}_statuses")
            return [statuses.get(element_id, default) for element_id in ids.tolist()]

        columns = list_statuses("column", snapshot.column_ids, BasisStatus.kLower)
        rows = list_statuses("row", snapshot.row_ids, BasisStatus.kBasic)
        return np.array(columns + rows, dtype=np.uint8)


def list_matrix_arrays(matrix: Matrix) -> dict[str, NDArray[Any]]:
    return {
        "column_ids": matrix.column_ids.astype(np.uint64),
        "row_ids": matrix.row_ids.astype(np.uint64),
        "column_starts": matrix.column_starts.astype(np.uint32),
        "entry_rows": matrix.rows.astype(np.uint32),
        "entry_values": matrix.values,
    }


def needs_zeros(solution: Solution, options: Mapping[str, Any]) -> bool:
    """Return whether `fix` of only the nonzero values would exclude them."""
    snapshot, tolerance = solution.snapshot, options.get("feasibility_tolerance")
    fields = {"command": "check_fixing", "feasibility_tolerance": tolerance and float(tolerance)}
    arrays = {name: getattr(snapshot, name) for name in LIMIT_VECTORS}
    arrays |= list_matrix_arrays(snapshot.matrix) | {"values": solution.vectors["values"]}
    return bool(SESSION_POOL.send_request(options["executable"], fields, arrays)["needs_zeros"])


def create_solution(
    snapshot: Snapshot, options: Mapping[str, Any], reply: Mapping[str, Any], seconds: float
) -> Solution:
    return Solution(
        snapshot,
        reply["status"],
        reply.get("objective"),
        reply.get("bound"),
        reply.get("iteration_count", 0),
        {key: reply[key] for key in REQUIREMENTS if key in reply},
        lambda solution: create_job(solution, options, seconds),
        lambda solution: create_result(solution, options),
    )


def describe_outcome(solution: Solution) -> str | None:
    if solution.status == "failed":
        return "no result of the simplex method could be certified"
    if solution.status != "infeasible":
        return None
    if (ray := solution.vectors.get("farkas_ray")) is None:
        return "rational arithmetic proved infeasibility"
    names = list(name_nonzeros(solution.snapshot.row_labels, ray))
    if not names:
        return "a lower bound or side exceeds its upper one"
    omitted_count = len(names) - MAX_NAMED_ROW_COUNT
    rows = ", ".join(names[:MAX_NAMED_ROW_COUNT])
    rest = f" and {omitted_count} more" if omitted_count > 0 else ""
    return f"the simplex method proved infeasibility from the rows {rows}{rest}"


def create_job(solution: Solution, options: Mapping[str, Any], seconds: float) -> JobStatus:
    """Describe `solution` like that of a job, with an empty job id."""
    snapshot = solution.snapshot
    fields = {
        "job_id": "",
        "status": solution.status,
        "objective": solution.objective,
        "bound": solution.bound,
        "gap": 0.0 if solution.status == "optimal" else None,
        "node_count": 0,
        "open_node_count": 0,
        "solution_count": None,
        "phase": "finished",
        "waiting_reason": None,
        "detail": describe_outcome(solution),
        "elapsed_seconds": seconds,
        "worker_count": 1,
        "thread_count": options.get("threads", 1),
        "warnings": [],
        "start": None,
        "options": {"gap": options.get("gap", 0.0), "time_limit": options.get("time_limit")},
        "model": {
            "name": snapshot.name,
            "is_maximization": snapshot.is_maximization,
            "row_count": len(snapshot.row_ids),
            "column_count": len(snapshot.column_ids),
            "nonzero_count": len(snapshot.matrix.values),
        },
    }
    return JobStatus.parse_json(fields)


def create_result(solution: Solution, options: Mapping[str, Any]) -> Result:
    job, snapshot, vectors = solution.job, solution.snapshot, solution.vectors
    if solution.objective is None:
        return Result(job, None)
    values = SolutionValues(name_nonzeros(snapshot.column_labels, vectors["values"]))
    if needs_zeros(solution, options):
        values.zero_names = tuple(label for label in snapshot.column_labels if label not in values)
    values.header = f"=obj= {solution.objective!r}"
    row_duals = name_nonzeros(snapshot.row_labels, vectors["row_duals"])
    reduced_costs = name_nonzeros(snapshot.column_labels, vectors["reduced_costs"])
    return Result(job, values, Duals(True, solution.objective, row_duals, reduced_costs))
