"""A long run of one cluster under continuous faults, which also samples every node's resources."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from .local_run import RunOptions, open_local_run, run_faults
from .report import RESOURCE_FILE_NAME, Report, check_audits, check_run
from .resources import sample_resources

AUDIT_GAP_SECONDS = 10.0


def run_soak(options: RunOptions, audit_sample_size: int | None) -> Report:
    """Keeps the history and the samples in the output directory, but only refuted exports."""
    directory, is_stopped = options.output_directory, threading.Event()
    with open_local_run(options) as run, ThreadPoolExecutor(2) as executor, ExitStack() as stack:
        stack.callback(is_stopped.set)
        samples_path = directory / RESOURCE_FILE_NAME
        sampler = executor.submit(sample_resources, run.cluster, samples_path, is_stopped)
        auditor = executor.submit(consume_exports, directory, audit_sample_size, is_stopped)
        run_faults(options, run)
    sampler.result()
    report = check_run(directory, audit_sample_size)
    report.counts += auditor.result().counts
    return report


def consume_exports(
    directory: Path, sample_size: int | None, is_stopped: threading.Event
) -> Report:
    """Checks and deletes the exports as they appear. The final check reports the refuted ones."""
    total, refuted_paths = Report(), set[Path]()
    while not is_stopped.wait(AUDIT_GAP_SECONDS):
        paths = sorted(set(directory.glob("audit-*.jsonl")) - refuted_paths)
        report = check_audits(paths, sample_size)
        total.counts += report.counts
        if report.violations:
            refuted_paths.update(paths)
        else:
            for path in paths:
                path.unlink()
    return total
