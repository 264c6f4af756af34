"""Prints the seconds from the start of `shunter solve` to each stage before the first task.

Usage: python startup.py SHUNTER MODEL THREADS [--workers COUNT] [--until STAGE]
"""

import argparse
import contextlib
import os
import subprocess
import tempfile
import time
from pathlib import Path

LOG_LEVELS = "warn,shunter_worker::job_tasks=debug,shunter_coordinator=info"
STAGE_TEXTS = {
    "submitted": "Job 1:",
    "presolved": "committed the presolved model",
    "loaded": "has the model",
    "tasks": "started the search",
    "solution": "\n*",
    "optimal": "Status     optimal",
}
WORKER_STAGES = ["loaded", "tasks"]
TIMEOUT_SECONDS = 60
CLUSTER_START_SECONDS = 3


def start_process(
    stack: contextlib.ExitStack, command: list[object], log_path: Path
) -> subprocess.Popen[bytes]:
    environment = {**os.environ, "SHUNTER_LOG": LOG_LEVELS, "TMPDIR": str(log_path.parent)}
    with log_path.open("w") as log:
        process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=environment)
    stack.enter_context(process)
    stack.callback(process.terminate)
    return process


def read_peak_mib(process: subprocess.Popen[bytes]) -> int:
    """Returns 0 once `process` has exited."""
    _, _, rest = Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")
    return int(rest.split()[0]) >> 10 if rest else 0


def measure_stages(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> dict[str, float]:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    options = ["--threads", arguments.threads]
    if arguments.workers:
        options += ["--workers", arguments.workers, "--data-dir", directory / "cluster"]
        start_process(stack, [arguments.shunter, "up", *options], directory / "up.txt")
        time.sleep(CLUSTER_START_SECONDS)
        options = ["--cluster", directory / "cluster/cluster.toml"]
    command = [arguments.shunter, "solve", arguments.model, *options]
    results: dict[str, float] = {}
    start, peak_mib = time.monotonic(), 0
    solve = start_process(stack, command, directory / "solve.log")
    while arguments.until not in results and time.monotonic() < start + TIMEOUT_SECONDS:
        time.sleep(0.01)
        peak_mib = max(peak_mib, read_peak_mib(solve))
        logs = "".join(path.read_text() for path in directory.rglob("*.log"))
        for stage, text in STAGE_TEXTS.items():
            if logs.count(text) >= max(1, arguments.workers * (stage in WORKER_STAGES)):
                results.setdefault(stage, round(time.monotonic() - start, 2))
    return {**results, "peak_mib": peak_mib}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ["shunter", "model", "threads"]:
        parser.add_argument(name)
    parser.add_argument("--workers", type=int, default=0, help="use a cluster of `shunter up`")
    parser.add_argument("--until", choices=STAGE_TEXTS, default="tasks")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        results = measure_stages(arguments, stack)
    fields = " ".join(f"{name}={value}" for name, value in results.items())
    print(Path(arguments.model).stem, f"{arguments.workers}x{arguments.threads}", fields)


if __name__ == "__main__":
    main()
