#!/usr/bin/env python3
"""Solve one model through a local cluster, and record its objective and bound over time.

Prints one JSON line for each sample. With --kill-at, the leader and one worker get SIGKILL at that
time and are restarted. At the end, `shunter check` verifies the schedule.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_SECONDS = 1.0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("--binary", default="target/release/shunter")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    parser.add_argument("--time-limit", type=float, default=300)
    parser.add_argument("--kill-at", type=float, default=float("inf"))
    parser.add_argument("--start")
    parser.add_argument("--solution", required=True)
    return parser.parse_args()


def run_command(binary: str, cluster_directory: Path, *arguments: str) -> Any:
    command = [binary, *arguments, "--json", "--cluster", str(cluster_directory / "cluster.toml")]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)


def restart_leader_and_worker(
    binary: str, cluster_directory: Path
) -> list[subprocess.Popen[bytes]]:
    leader_id = str(run_command(binary, cluster_directory, "status")["leader_id"])
    processes = json.loads((cluster_directory / "processes.json").read_text())
    worker = next(process for process in processes if process["role"] == "worker")
    leader = next(
        process
        for process in processes
        if process["role"] == "coordinator"
        and process["argv"][process["argv"].index("--id") + 1] == leader_id
    )
    for process in (leader, worker):
        os.kill(process["pid"], signal.SIGKILL)
    time.sleep(2)
    return [subprocess.Popen(process["argv"]) for process in (leader, worker)]


def record_progress(
    options: argparse.Namespace, directory: Path, children: list[subprocess.Popen[bytes]]
) -> None:
    start_time = time.monotonic()
    arguments = ["submit", options.model, "--time-limit", str(options.time_limit)]
    arguments += ["--start", options.start] if options.start else []
    job_id = run_command(options.binary, directory, *arguments)["job_id"]
    status = {"status": "running"}
    while status.get("status", "running") in ("queued", "running"):
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        if time.monotonic() - start_time > options.kill_at and len(children) == 1:
            children += restart_leader_and_worker(options.binary, directory)
        status = run_command(options.binary, directory, "status", job_id)
        sample = {name: status.get(name) for name in ("status", "objective", "bound", "gap")}
        print(json.dumps({"seconds": round(time.monotonic() - start_time, 1), **sample}))
    run_command(options.binary, directory, "solution", job_id, "--solution", options.solution)
    check_command = [options.binary, "check", options.model, options.solution]
    subprocess.run(check_command, stdout=subprocess.DEVNULL, check=True)


def main() -> None:
    options = parse_arguments()
    with tempfile.TemporaryDirectory() as directory_name:
        sizes = ["--workers", str(options.workers), "--threads", str(options.threads)]
        command = [options.binary, "up", "--data-dir", directory_name, *sizes]
        children = [subprocess.Popen(command, stdout=subprocess.DEVNULL)]
        try:
            while not Path(directory_name, "processes.json").exists():
                if children[0].poll() is not None:
                    raise SystemExit("`shunter up` failed")
                time.sleep(0.05)
            record_progress(options, Path(directory_name), children)
        finally:
            for child in children:
                child.terminate()
                child.wait()


if __name__ == "__main__":
    main()
