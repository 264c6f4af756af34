"""Samples each node's memory, disk, open files and threads, and decides whether they grow."""

import json
import os
import statistics
import threading
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .checks import Violation
from .cluster import LocalCluster, Node
from .history import JsonObject, get_time

SAMPLE_GAP_SECONDS = 1.0
#: Caches fill during this part of a run, and unreferenced blobs stay for 10 minutes.
WARM_UP_FRACTION = 0.25
#: A level may rise by this fraction plus the metric's allowance. A snapshot replaces 64 MiB of log.
GROWTH_FRACTION = 0.15
GROWTH_ALLOWANCES = {"memory_mib": 16.0, "disk_mib": 64.0, "open_files": 4.0, "threads": 3.0}
MIN_WINDOW_SAMPLE_COUNT = 4
MIB = 1 << 20


def measure_directory(directory: Path) -> int:
    byte_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError):
                byte_count += Path(parent, name).stat().st_size
    return byte_count


def measure_node(node: Node) -> JsonObject | None:
    """Returns None if the node is not running."""
    if (process := node.process) is None:
        return None
    try:
        lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
        fields = {name: value for name, _, value in (line.partition(":") for line in lines)}
        io_lines = Path(f"/proc/{process.pid}/io").read_text().splitlines()
        fields |= {name: value for name, _, value in (line.partition(":") for line in io_lines)}
        return {
            "node": node.name,
            "process_id": process.pid,
            "memory_mib": round(int(fields["VmRSS"].split()[0]) / 1024, 1),
            "disk_mib": round(measure_directory(node.data_directory) / MIB, 1),
            "open_files": len(os.listdir(f"/proc/{process.pid}/fd")),
            "threads": int(fields["Threads"]),
            "written_mib": round(int(fields["write_bytes"]) / MIB, 1),
        }
    except (OSError, KeyError):
        return None


def sample_resources(cluster: LocalCluster, path: Path, is_stopped: threading.Event) -> None:
    start_time = get_time()
    with path.open("w", buffering=1) as file:
        while not is_stopped.wait(SAMPLE_GAP_SECONDS):
            seconds = round(get_time() - start_time, 1)
            for sample in filter(None, map(measure_node, list(cluster.nodes))):
                file.write(json.dumps({"seconds": seconds, **sample}) + "\n")


def read_samples(path: Path) -> dict[str, list[JsonObject]]:
    """Returns the samples by node."""
    samples = defaultdict(list)
    for sample in map(json.loads, path.read_text().splitlines()):
        samples[sample["node"]].append(sample)
    return samples


def is_long_lived(samples: list[JsonObject], run_seconds: float) -> bool:
    is_one_process = len({sample["process_id"] for sample in samples}) == 1
    return is_one_process and samples[-1]["seconds"] - samples[0]["seconds"] > 0.9 * run_seconds


def get_run_seconds(samples_by_node: dict[str, list[JsonObject]]) -> float:
    return float(max((samples[-1]["seconds"] for samples in samples_by_node.values()), default=0))


@dataclass(frozen=True)
class Trend:
    """The levels of a metric in the three equal windows after the warm-up.

    A level is the lower quartile: a leak raises it, while a large job or a snapshot does not.
    """

    node: str
    metric: str
    is_long_lived: bool
    levels: list[float]
    peak: float

    @property
    def is_growing(self) -> bool:
        limit = self.levels[0] * (1 + GROWTH_FRACTION) + GROWTH_ALLOWANCES.get(self.metric, 0.0)
        return self.levels[-1] > limit


def list_windows(samples: list[JsonObject], run_seconds: float) -> list[list[JsonObject]]:
    """Returns the samples of the three equal windows after the warm-up."""
    window_seconds = run_seconds * (1 - WARM_UP_FRACTION) / 3
    return [
        [sample for sample in samples if end - window_seconds < sample["seconds"] <= end]
        for end in (run_seconds - index * window_seconds for index in (2, 1, 0))
    ]


def list_trends(samples_by_node: dict[str, list[JsonObject]]) -> Iterator[Trend]:
    """Skips replicas that were added or removed during the run."""
    run_seconds = get_run_seconds(samples_by_node)
    for node, samples in samples_by_node.items():
        windows = list_windows(samples, run_seconds)
        if min(map(len, windows)) < max(MIN_WINDOW_SAMPLE_COUNT, max(map(len, windows)) / 2):
            continue
        for metric in GROWTH_ALLOWANCES:
            series = [[sample[metric] for sample in window] for window in windows]
            levels = [round(statistics.quantiles(values)[0], 1) for values in series]
            peak = max(sample[metric] for sample in samples)
            yield Trend(node, metric, is_long_lived(samples, run_seconds), levels, peak)


def check_trends(trends: list[Trend]) -> Iterator[Violation]:
    for role in ("replica", "worker"):
        if not any(trend.is_long_lived and trend.node.startswith(role) for trend in trends):
            yield Violation("harness", f"no {role} process was sampled through the whole run")
    yield from check_growth(trends)


def check_growth(trends: list[Trend]) -> Iterator[Violation]:
    for trend in trends:
        if trend.is_growing:
            yield Violation("growth", f"{trend.metric} of {trend.node} rises: {trend.levels}")
