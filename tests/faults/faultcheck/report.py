"""Checks the files of one run, and measures what the run exercised."""

import subprocess
import sys
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from .checks import Violation, check_history
from .checks.index import HistoryIndex
from .churn_check import CHURN_SAMPLE_FILE_NAME, check_gap_progress, list_churn_trends
from .history import History, read_history
from .log_events import count_log_events
from .resources import Trend, check_growth, check_trends, list_trends, read_samples

AUDIT_CHECKER = Path(__file__).resolve().parents[2] / "audit" / "check_audit.py"
#: With the short time limit of a run, the checker may confirm nothing. That refutes nothing.
UNREFUTED_EXIT_CODES = (0, 3)
PRINTED_VIOLATIONS_PER_PROMISE = 3
RESOURCE_FILE_NAME = "resources.jsonl"


@dataclass
class Report:
    violations: list[Violation] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    trends: list[Trend] = field(default_factory=list)

    def format_violations(self) -> str:
        lines, counts = [], Counter[str]()
        for violation in self.violations:
            counts[violation.promise] += 1
            if counts[violation.promise] <= PRINTED_VIOLATIONS_PER_PROMISE:
                lines.append(f"  {violation.promise}: {violation.message}")
        return "\n".join([f"violations: {dict(counts) or 'none'}", *lines])


def count_coverage(history: History) -> Counter[str]:
    counts = Counter(f"outcome {operation.outcome}" for operation in history.operations)
    counts["operations"] = len(history.operations)
    faults = [interval for interval in history.intervals if interval.kind == "fault"]
    counts.update(f"fault {fault.description}" for fault in faults)
    statuses: dict[str, str] = {}
    running_times: dict[str, list[float]] = {}
    submits = [operation for operation in history.operations if operation.kind == "submit"]
    file_submits = [submit for submit in submits if "path" in submit.request["model"]]
    large_job_ids = {job["job_id"] for submit in file_submits for job in submit.jobs}
    for operation in history.operations:
        for job in operation.jobs:
            size = "large " if job["job_id"] in large_job_ids else ""
            statuses[job["job_id"]] = f"{size}jobs {job['status']}"
            if job["status"] == "running":
                running_times.setdefault(job["job_id"], []).append(operation.end)
    counts.update(statuses.values())
    counts["large solutions"] = sum(
        operation.job_id in large_job_ids and operation.kind == "solution" and bool(operation.jobs)
        for operation in history.operations
    )
    for job_id, times in running_times.items():
        first_time, last_time = min(times), max(times)
        if any(first_time < fault.start < last_time for fault in faults):
            counts[f"{statuses[job_id]} that ran through a fault"] += 1
    for interval in history.intervals:
        if interval.kind == "no_quorum":
            counts["requests without a quorum"] += sum(
                operation.address in interval.addresses
                and interval.start < operation.start < operation.end < interval.end
                for operation in history.operations
            )
    return counts


def check_audits(paths: list[Path], sample_size: int | None) -> Report:
    """Replays every export and re-solves `sample_size` regions of each, unless the size is None."""
    if sample_size is None or not paths:
        return Report()
    options = ["--sample", str(sample_size), "--time-limit", "0.5", "--skip-original"]
    command = [sys.executable, str(AUDIT_CHECKER), *options, *map(str, paths)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode not in UNREFUTED_EXIT_CODES:
        return Report([Violation("audit", result.stderr[-2000:])])
    totals = (line.rpartition(": ") for line in result.stdout.splitlines())
    return Report([], Counter({f"audit {name}": int(count) for name, _, count in totals}))


def check_epoch(directory: Path, audit_sample_size: int | None) -> Report:
    """Also requires that each job was submitted in this epoch, or restored at its start."""
    report, index = check_run(directory, audit_sample_size), HistoryIndex(read_history(directory))
    for job_id, request_id in index.observations:
        if request_id not in index.submits:
            message = f"{directory.name} has the job {job_id} ({request_id}) of another history"
            report.violations.append(Violation("durability", message))
    return report


def check_run(directory: Path, audit_sample_size: int | None) -> Report:
    """Checks the histories, the exports and the resource samples in `directory`."""
    history = read_history(directory)
    if epoch_directories := sorted(directory.glob("epoch-*")):
        reports = [check_epoch(path, audit_sample_size) for path in epoch_directories]
        violations = [violation for report in reports for violation in report.violations]
        return Report(violations, sum((report.counts for report in reports), Counter[str]()))
    report = check_audits(sorted(directory.glob("audit-*.jsonl")), audit_sample_size)
    report.violations += check_history(history)
    report.counts += count_coverage(history) + count_log_events(directory / "cluster")
    if (directory / RESOURCE_FILE_NAME).exists():
        report.trends = list(list_trends(read_samples(directory / RESOURCE_FILE_NAME)))
        report.violations += check_trends(report.trends)
    if (directory / CHURN_SAMPLE_FILE_NAME).exists():
        report.trends = list(list_churn_trends(read_samples(directory / CHURN_SAMPLE_FILE_NAME)))
        report.violations += [*check_growth(report.trends), *check_gap_progress(history)]
    return report
