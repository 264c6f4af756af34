"""The solver log of `solve`."""

import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import TextIO

from .types import JobStatus, StrPath

ROW_FORMAT = "{:>9} {:>14} {:>9} {:>14} {:>14} {:>8} {:>7}  {}"
COLUMN_TITLES = ("Time", "Nodes", "Open", "Objective", "Bound", "Gap", "Threads", "Phase")


class SolverLog:
    """Writes lines to `streams`. Statuses get the columns of the command line's log."""

    def __init__(self, streams: list[TextIO]) -> None:
        self.streams = streams
        self._has_header = False
        self._start_outcome = "pending"
        self._printed_warnings: set[str] = set()

    def write_line(self, line: str) -> None:
        for stream in self.streams:
            print(line, file=stream, flush=True)

    def record_warnings(self, job: JobStatus) -> None:
        """Print each warning once. As with `--quiet`, a solve without a log still prints them."""
        for warning in job.warnings:
            if warning not in self._printed_warnings:
                self._printed_warnings.add(warning)
                for stream in self.streams or [sys.stderr]:
                    print(f"warning: {warning}", file=stream, flush=True)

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
    with ExitStack() as stack:
        streams = [sys.stderr] if verbose else []
        if log_file is not None:
            streams.append(stack.enter_context(open(log_file, "w", encoding="utf-8")))
        yield SolverLog(streams)
