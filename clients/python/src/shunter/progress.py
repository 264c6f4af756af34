"""The solver log of `solve`."""

import sys
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TextIO

from .errors import ShunterError, convert_os_errors
from .types import JobStatus, StrPath

ROW_FORMAT = "{:>9} {:>14} {:>9} {:>14} {:>14} {:>8} {:>7}  {}"
COLUMN_TITLES = ("Time", "Nodes", "Open", "Objective", "Bound", "Gap", "Threads", "Phase")


class SolverLog:
    """Writes lines to `streams`. Statuses get the columns of the command line's log.

    A write error ends the log on that stream with a warning, and the solve continues.
    """

    def __init__(self, streams: list[TextIO]) -> None:
        self.streams = streams
        # The beginnings of the warnings to omit.
        self.hidden_warnings: tuple[str, ...] = ()
        self._has_header = False
        self._start_outcome = "pending"
        self._printed_warnings: set[str] = set()
        self._failed_streams: list[TextIO] = []

    def write_line(self, line: str) -> None:
        for stream in self.streams:
            self._print_line(line, stream)

    def forward_line(self, line: str) -> None:
        """As with `--quiet`, a solve without a log still prints its warnings."""
        if not line.removeprefix("warning: ").startswith(self.hidden_warnings):
            for stream in self.streams or [sys.stderr]:
                self._print_line(line, stream)

    def _print_line(self, line: str, stream: TextIO) -> None:
        if stream in self._failed_streams:
            return
        try:
            with convert_os_errors():
                print(line, file=stream, flush=True)
        except ShunterError as error:
            self._failed_streams.append(stream)
            name = getattr(stream, "name", "stderr")
            warnings.warn(f"the log in {name} is incomplete: {error}", stacklevel=2)

    def record_warnings(self, job: JobStatus) -> None:
        """Print each warning once."""
        for warning in job.warnings:
            if warning not in self._printed_warnings:
                self._printed_warnings.add(warning)
                self.forward_line(f"warning: {warning}")

    def record_status(self, job: JobStatus) -> None:
        self.record_warnings(job)
        start = job.fields["start"]
        if start and start["outcome"] != self._start_outcome:
            self._start_outcome = start["outcome"]
            self.write_line(f"Start: {start['outcome']}: {start['message']}".removesuffix(": "))
        if not self._has_header:
            self._has_header = True
            self.write_line(f"Job {job.job_id}\n{ROW_FORMAT.format(*COLUMN_TITLES)}")
        objective, bound, gap, phase = job.objective, job.bound, job.gap, job.phase
        for level in job.levels[:-1]:
            if level["is_current"]:
                objective, bound, gap = level["objective"], level["bound"], None
                phase += f" (level {level['name']})"
        cells = [
            f"{job.elapsed_seconds:.1f}s",
            f"{job.node_count:,}",
            f"{job.open_node_count:,}",
            format_optional(objective, ".12g"),
            format_optional(bound, ".12g"),
            format_optional(gap, ".3%"),
            job.thread_count,
            job.waiting_reason or phase,
        ]
        self.write_line(ROW_FORMAT.format(*cells))

    def record_outcome(self, job: JobStatus) -> None:
        self.write_line(f"Status: {job.status}" + (f" ({job.detail})" if job.detail else ""))


def format_optional(value: float | None, format_spec: str) -> str:
    return "-" if value is None else format(value, format_spec)


@contextmanager
def open_log(verbose: bool, log_file: StrPath | None) -> Iterator[SolverLog]:
    streams = [sys.stderr] if verbose else []
    if log_file is None:
        yield SolverLog(streams)
        return
    with convert_os_errors():
        file = Path(log_file).open("w", encoding="utf-8")  # noqa: SIM115
    try:
        yield SolverLog([*streams, file])
    finally:
        # Each line is flushed, so this can only repeat the error of a write.
        with suppress(OSError):
            file.close()
