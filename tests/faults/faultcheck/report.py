"""Checks the files of one run, and measures what the run exercised."""

import subprocess
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from .checks import Violation, check_history
from .history import History, read_history

AUDIT_CHECKER = Path(__file__).resolve().parents[2] / "audit" / "check_audit.py"
PRINTED_VIOLATIONS_PER_PROMISE = 3


@dataclass
class Report:
    violations: list[Violation]
    counts: Counter[str]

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
    for operation in history.operations:
        for job in operation.jobs:
            statuses[job["job_id"]] = job["status"]
            if job["status"] == "running":
                running_times.setdefault(job["job_id"], []).append(operation.end)
    counts.update(f"jobs {status}" for status in statuses.values())
    for job_id, times in running_times.items():
        if any(min(times) < fault.start < max(times) for fault in faults):
            counts[f"jobs {statuses[job_id]} that ran through a fault"] += 1
    for interval in history.intervals:
        if interval.kind == "no_quorum":
            counts["requests without a quorum"] += sum(
                operation.address in interval.addresses
                and interval.start < operation.start < operation.end < interval.end
                for operation in history.operations
            )
    return counts


def check_audits(paths: list[Path], sample_size: int) -> Report:
    """Replays every export, and re-solves `sample_size` regions of each."""
    options = ["--sample", str(sample_size), "--time-limit", "0.5", "--skip-original"]
    command = [sys.executable, str(AUDIT_CHECKER), *options, *map(str, paths)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        return Report([Violation("audit", result.stderr[-2000:])], Counter())
    totals = (line.rpartition(": ") for line in result.stdout.splitlines())
    return Report([], Counter({f"audit {name}": int(count) for name, _, count in totals}))


def check_run(directory: Path, audit_sample_size: int | None) -> Report:
    """Checks all `history*.jsonl` in `directory`, and the exports unless the size is None."""
    history = read_history(sorted(directory.glob("history*.jsonl")))
    report = Report(check_history(history), count_coverage(history))
    audit_paths = sorted(directory.glob("audit-*.jsonl"))
    if audit_sample_size is not None and audit_paths:
        audit_report = check_audits(audit_paths, audit_sample_size)
        report.violations += audit_report.violations
        report.counts += audit_report.counts
    return report
