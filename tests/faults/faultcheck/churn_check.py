"""Decides whether a churn run has kept its resources flat and has kept closing its gap."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .checks import Violation
from .history import History, JsonObject
from .resources import GROWTH_ALLOWANCES, Trend, get_run_seconds, list_trends, list_windows

CHURN_SAMPLE_FILE_NAME = "churn-resources.jsonl"
#: The gap must fall in each of this many equal periods after the first solution.
GAP_PERIOD_COUNT = 4


def sum_worker_samples(samples_by_node: dict[str, list[JsonObject]]) -> dict[str, list[JsonObject]]:
    """Replaces the workers by their sum, since the roles move from one to another."""
    sums: dict[float, JsonObject] = defaultdict(lambda: dict.fromkeys(GROWTH_ALLOWANCES, 0))
    replicas = {}
    for node, samples in samples_by_node.items():
        if not node.startswith("worker"):
            replicas[node] = samples
            continue
        for sample in samples:
            for metric in GROWTH_ALLOWANCES:
                sums[sample["seconds"]][metric] += sample[metric]
    workers = [{"seconds": time, "process_id": time, **sums[time]} for time in sorted(sums)]
    return {**replicas, "workers": workers}


def list_churn_trends(samples_by_node: dict[str, list[JsonObject]]) -> Iterator[Trend]:
    """Adds the write rate of each replica to the trends of a soak run."""
    yield from list_trends(sum_worker_samples(samples_by_node))
    for node, samples in samples_by_node.items():
        windows = list_windows(samples, get_run_seconds(samples_by_node))
        if node.startswith("replica") and min(map(len, windows)) >= 2:
            rates = [round(compute_write_rate(window[0], window[-1]), 1) for window in windows]
            yield Trend(node, "written_mib_per_minute", True, rates, max(rates))


def compute_write_rate(first: JsonObject, last: JsonObject) -> float:
    minutes = (last["seconds"] - first["seconds"]) / 60
    return float(last["written_mib"] - first["written_mib"]) / float(minutes)


def check_gap_progress(history: History) -> Iterator[Violation]:
    statuses = [job for operation in history.operations for job in operation.jobs]
    curve = sorted((job["elapsed_seconds"], -job["gap"]) for job in statuses if job["gap"])
    if statuses and statuses[-1]["status"] == "optimal":
        return
    if not curve:
        yield Violation("progress", "the job has never had a gap")
        return
    period_seconds = (curve[-1][0] - curve[0][0]) / GAP_PERIOD_COUNT
    ends = [curve[0][0] + index * period_seconds for index in range(GAP_PERIOD_COUNT + 1)]
    gaps = [min(-gap for seconds, gap in curve if seconds <= end + 1e-6) for end in ends]
    if any(later >= earlier for earlier, later in pairwise(gaps)):
        yield Violation("progress", f"the gap stalls: {gaps} at {ends} s")
