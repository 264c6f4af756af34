"""A model with its last solution: what `Model` and the plugins share."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from ..monitor import Monitor
from ..output_files import create_scratch_directory
from ..relaxations import adds_level
from ..solver import get_stop_reason, open_solve
from ..types import Result, SolutionValues
from .linear_program import LinearProgram, is_session_option
from .mps import MpsWriter
from .snapshot import Snapshot
from .solution import Solution, UnavailableError, order_values
from .storage import Storage
from .validation import create_input_error

# With one of these options, a start changes the meaning or the identity of the job.
START_SENSITIVE_OPTIONS = frozenset(("change_penalty", "count", "data_dir", "request_id"))


class ModelCore(Storage):
    def __init__(self, name: str = "") -> None:
        super().__init__(name)
        self.solution: Solution | None = None
        self.linear_program = LinearProgram()
        self._monitor: Monitor | None = None
        # One `Var` or `Constr` for each id, so that they can be the keys of a mapping.
        self.handles: dict[type, dict[int, Any]] = {}

    def get_solution(self) -> Solution:
        if self.solution is None:
            raise UnavailableError("the model has not been solved")
        return self.solution

    def discard_solution(self) -> None:
        self.solution, self.linear_program = None, LinearProgram()

    def stop_solve(self) -> None:
        if (monitor := self._monitor) is not None:
            monitor.request_stop()
            self.linear_program.stop_solve()

    @contextmanager
    def open_solve(
        self, arguments: Mapping[str, Any], model_file: Path | None = None, adds_duals: bool = False
    ) -> Iterator[Solution]:
        """Solve with the keyword `arguments` of `shunter.solve`. `model_file` keeps the MPS file.

        With `adds_duals`, the job of a linear program computes duals, as a session does.
        An exception of the body names the job or the directory that still has the result.
        """
        if self._monitor is not None:
            raise create_input_error("the model is being solved; solve a copy of it instead")
        options = {name: value for name, value in arguments.items() if value is not None}
        on_solution = options.pop("on_solution", None)
        snapshot, previous = Snapshot(self), self.solution
        self.solution, self._monitor = None, Monitor()
        try:
            if (
                snapshot.is_linear_program
                and model_file is None
                and all(is_session_option(*option) for option in options.items())
            ):
                self.solution = self.linear_program.solve_snapshot(snapshot, options)
                if on_solution is not None and self.solution.objective is not None:
                    on_solution(self.solution.result)
                yield self.solution
                return
            writer = MpsWriter(snapshot)
            if adds_duals and snapshot.is_linear_program and not adds_level(options):
                options.setdefault("duals", "fixed")

            def report_solution(result: Result) -> object:
                self.solution = convert_result(snapshot, writer, result, options)
                return on_solution(result)

            self._monitor.on_solution = on_solution and report_solution
            self._monitor.hidden_warnings = self._add_start(snapshot, previous, options)
            with create_scratch_directory() as directory:
                model_file = model_file or Path(directory, "model.mps")
                model_file.write_text(writer.format_file(), encoding="utf-8")
                with open_solve(model_file, options, self._monitor) as result:
                    self.solution = convert_result(snapshot, writer, result, options)
                    yield self.solution
        finally:
            self._monitor = None
            # After an exception, the model has the last plan of the callback, or its previous one.
            if self.solution is None:
                self.solution = previous
            elif self.solution.status in ("queued", "running"):
                self.solution.status = "cancelled"

    def _add_start(
        self, snapshot: Snapshot, previous: Solution | None, options: dict[str, Any]
    ) -> tuple[str, ...]:
        """Without a start in `options`, use the start values, or else the previous solution.

        Return the beginnings of the warnings that do not apply to that start.
        """
        if "start" in options or "start_job" in options:
            return ()
        labels = snapshot.column_labels_by_id
        if self.start_values:
            options["start"] = {labels[key]: value for key, value in self.start_values.items()}
            return ("start: the names look positional",)
        if not previous or "values" not in previous.vectors or START_SENSITIVE_OPTIONS & {*options}:
            return ()
        ids, values = previous.snapshot.column_ids.tolist(), previous.vectors["values"].tolist()
        start = {labels[key]: item for key, item in zip(ids, values, strict=True) if key in labels}
        # The solution of a relaxation is no plan.
        if start and not previous.snapshot.is_linear_program:
            # The values of new variables are undecided.
            options["start"] = SolutionValues(start) if len(start) == len(labels) else start
        return ("start: ",)


def convert_result(
    snapshot: Snapshot, writer: MpsWriter, result: Result, options: Mapping[str, Any]
) -> Solution:
    job, vectors = result.job, {}
    if result.values is not None:
        vectors["values"] = order_values(snapshot.column_labels, result.values)
    if (duals := result.duals) is not None and duals.is_optimal:
        vectors["reduced_costs"] = order_values(snapshot.column_labels, duals.reduced_costs)
        vectors["row_duals"] = order_values(snapshot.row_labels, duals.rows)
        for row, label in writer.upper_labels.items():
            vectors["row_duals"][row] += duals.rows.get(label, 0.0)
    status = get_stop_reason(job, options)
    return Solution(
        snapshot, status, job.objective, job.bound, 0, vectors, lambda _: job, lambda _: result
    )
