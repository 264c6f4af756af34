"""Reads the files of `record.py` and `drive.py`."""

import bisect
import gzip
import json
import zlib
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from drive import Json
from record import SAMPLE_COLUMNS

CLOCK_TOLERANCE_SECONDS = 0.5


@dataclass
class LogLine:
    time: float
    process_index: int
    fields: Json


@dataclass
class Recording:
    """The nodes that one `record.py` ran, on the machine that `directory` belongs to."""

    directory: Path
    role: str
    process_count: int
    core_count: int
    sample_times: list[float] = field(default_factory=list)
    samples: list[dict[str, float]] = field(default_factory=list)
    log_lines: list[LogLine] = field(default_factory=list)

    def interpolate_column(self, column: str, time: float) -> float:
        index = bisect.bisect(self.sample_times, time)
        if index in (0, len(self.samples)):
            return self.samples[max(0, index - 1)][column]
        before, after = (sample[column] for sample in self.samples[index - 1 : index + 1])
        start, end = self.sample_times[index - 1 : index + 1]
        return before + (after - before) * (time - start) / (end - start)

    def get_increase(self, column: str, start: float, end: float) -> float:
        return self.interpolate_column(column, end) - self.interpolate_column(column, start)

    def get_uptime(self, start: float, end: float) -> float:
        """Returns the seconds of the interval in which the recording went on."""
        return max(0.0, min(end, self.sample_times[-1]) - max(start, self.sample_times[0]))

    def find_log_lines(self, message: str, run: "Run") -> list[LogLine]:
        """Returns the lines from the time of `run`, without those that name another job."""
        start, end = run.start - CLOCK_TOLERANCE_SECONDS, run.end + CLOCK_TOLERANCE_SECONDS
        job_id = int(run.status["job_id"])
        return [
            line
            for line in self.log_lines
            if start <= line.time <= end
            and line.fields.get("message") == message
            and line.fields.get("job", job_id) == job_id
        ]


def read_recording(path: Path) -> Recording:
    # A recording has no gzip trailer, and a power loss may truncate its last line.
    text = zlib.decompressobj(wbits=zlib.MAX_WBITS | 16).decompress(path.read_bytes())
    header, *rows = map(json.loads, text.split(b"\n")[:-1])
    recording = Recording(path.parent, *header[2:])
    for time, kind, *values in rows:
        if kind == "sample":
            recording.sample_times.append(time)
            recording.samples.append(dict(zip(SAMPLE_COLUMNS, values, strict=True)))
        elif kind == "log":
            recording.log_lines.append(LogLine(time, *values))
    return recording


@dataclass
class Run:
    """One job, from the start of `submit` to the commit of its end, in Unix times."""

    start: float
    end: float
    status: Json
    samples: list[Json]
    is_solution_verified: bool


def read_run(directory: Path) -> Run:
    run = json.loads(gzip.decompress((directory / "run.json.gz").read_bytes()))
    start, status, check = run["start_time"], run["status"], run.get("check", {})
    end = datetime.fromisoformat(status["finished_at"]).timestamp()
    samples = [sample for sample in run["samples"] if start <= sample["time"] <= end]
    is_verified = check.get("feasible") is True and check["objective"] == status["objective"]
    return Run(start, end, status, sorted(samples, key=lambda row: row["time"]), is_verified)
