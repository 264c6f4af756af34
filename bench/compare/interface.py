"""Time each command and client call, or the dashboard with many emulated workers.

Prints a Markdown table. Needs the Python package in clients/python to be installed.
"""

import argparse
import contextlib
import json
import os
import shlex
import signal
import ssl
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import shunter

from runner.solvers import start_cluster, start_process

MODEL_OPTIONS = {
    "Tiny": "knapsack --rows 2 --items 20",
    "Full size": "rail --variables 400000",
}
DASHBOARD_WINDOW_SECONDS = 10.0
# Requests per second in alternating windows. One open dashboard makes one.
DASHBOARD_RATES = (0, 10)


class CommandTimer:
    """Runs commands in the current directory, and collects their wall times by label."""

    def __init__(self, binary: Path) -> None:
        self.binary = binary
        self.seconds_by_label: defaultdict[str, list[float]] = defaultdict(list)

    def time_call(self, label: str, call: Callable[[], Any]) -> Any:
        start_time = time.perf_counter()
        result = call()
        self.seconds_by_label[label].append(time.perf_counter() - start_time)
        return result

    def run_command(self, arguments: str) -> Any:
        command = [str(self.binary), *shlex.split(arguments), "--json", "--quiet"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)

    def time_command(self, label: str, arguments: str) -> Any:
        return self.time_call(f"`{label}`", lambda: self.run_command(arguments))


@contextlib.contextmanager
def use_cluster(binary: Path, worker_count: int, thread_count: int) -> Iterator[Path]:
    """Run a cluster in a new current directory, and make it the default of all clients."""
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.chdir(directory),
        start_cluster(str(binary), worker_count, thread_count, Path(directory)) as cluster_file,
    ):
        os.environ["SHUNTER_CLUSTER"] = str(cluster_file)
        yield cluster_file


def time_file_commands(timer: CommandTimer, model_options: str) -> None:
    timer.time_command("generate", f"generate {model_options} --seed 1 --output model.mps")
    timer.time_command("inspect", "inspect model.mps")
    timer.time_command("convert", "convert model.mps converted.mps")
    with tempfile.TemporaryDirectory() as directory:
        options = f"--time-limit 0 --data-dir {directory}"
        timer.time_command("solve --time-limit 0", f"solve model.mps {options}")


def time_job_commands(timer: CommandTimer, client: shunter.Client) -> None:
    """Time the commands on one job, which is running unless it ends sooner."""
    options = "--audit --pool-size 3 --time-limit 100"
    job_id = timer.time_command("submit", f"submit model.mps {options}")["job_id"]
    next(client.stream_incumbents(job_id))
    timer.time_command("status", "status")
    timer.time_command("status JOB", f"status {job_id}")
    timer.time_command("jobs", "jobs")
    for command in ("log", "events", "pool"):
        timer.time_command(command, f"{command} {job_id}")
    timer.time_command("token create", "token create --user planner --role viewer")
    timer.time_command("solution", f"solution {job_id} --solution best.sol")
    timer.time_command("report", f"report {job_id} --output report.html")
    timer.time_call("Python `get_status`", lambda: client.get_status(job_id))
    timer.time_call("Python `get_solution`", lambda: client.get_solution(job_id))
    timer.time_call("Python `cancel_job`", lambda: client.cancel_job(job_id))
    timer.time_command("wait", f"wait {job_id}")
    timer.time_command("audit", f"audit {job_id} --output audit.jsonl")
    timer.time_command("check", "check model.mps best.sol")
    timer.time_command("duals", f"duals {job_id}")
    timer.time_command("duals --relaxation", f"duals {job_id} --relaxation")
    scenario = timer.run_command(f"submit model.mps --start-job {job_id} --time-limit 5")
    timer.run_command(f"wait {scenario['job_id']}")
    timer.time_command("compare", f"compare {job_id} {scenario['job_id']}")
    timer.time_command("delete", f"delete {job_id}")


def time_queued_job_commands(timer: CommandTimer, client: shunter.Client) -> None:
    """Time the commands that need an unfinished job, on a cluster without workers."""
    job_id = timer.time_command("submit --start", "submit model.mps --start best.sol")["job_id"]
    timer.time_command("update --gap", f"update {job_id} --gap 0.01")
    timer.time_command("update --start", f"update {job_id} --start best.sol")
    timer.time_command("cancel", f"cancel {job_id}")
    timer.time_command("resume", f"resume {job_id}")
    timer.time_call("Python `submit_job`", lambda: client.submit_job("changed.mps"))


def time_commands(binary: Path, model_options: str) -> dict[str, list[float]]:
    """Time every command once, on new clusters, so that no replica has the model yet."""
    timer, start_time = CommandTimer(binary), time.perf_counter()
    with use_cluster(binary, 1, 4):
        timer.seconds_by_label["`up`"].append(time.perf_counter() - start_time)
        time_file_commands(timer, model_options)
        time_job_commands(timer, shunter.Client())
        directory = Path.cwd()
        timer.run_command(f"generate {model_options} --seed 2 --output changed.mps")
        with use_cluster(binary, 0, 1):
            for file_name in ("model.mps", "changed.mps", "best.sol"):
                Path(file_name).symlink_to(directory / file_name)
            time_queued_job_commands(timer, shunter.Client())
    return timer.seconds_by_label


def format_milliseconds(seconds: list[float]) -> str:
    return f"{1000 * statistics.median(seconds):,.0f} ({1000 * max(seconds):,.0f})"


def report_commands(binary: Path, repeat_count: int) -> None:
    cells: defaultdict[str, list[str]] = defaultdict(list)
    for options in MODEL_OPTIONS.values():
        runs = [time_commands(binary, options) for _ in range(repeat_count)]
        for label in runs[0]:
            cells[label].append(format_milliseconds([run[label][0] for run in runs]))
    print(f"| Median (maximum), ms | {' | '.join(MODEL_OPTIONS)} |\n|---|---:|---:|")
    for label, row in cells.items():
        print(f"| {label} | {' | '.join(row)} |")


def create_dashboard_request(cluster_file: Path, address: str) -> Callable[[], bytes]:
    credentials = cluster_file.with_name("credentials")
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)]
    opener = urllib.request.build_opener(*handlers)
    token = (credentials / "api.token").read_text().strip()
    opener.addheaders = [("Authorization", f"Bearer {token}")]
    return lambda: bytes(opener.open(f"https://{address}/v1/dashboard").read())


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def report_dashboard(binary: Path, repeat_count: int, worker_count: int) -> None:
    timer = CommandTimer(binary)
    with use_cluster(binary, 0, 1) as cluster_file:
        emulator = binary.with_name("examples") / "emulated_workers"
        command = [str(emulator), str(cluster_file), str(worker_count), "model.mps"]
        with start_process(command, Path("emulator.log")) as process:
            client = shunter.Client()
            while (cluster := client.get_cluster())["worker_count"] < worker_count:
                if process.poll() is not None:
                    raise SystemExit(Path("emulator.log").read_text())
                time.sleep(0.2)
            job_id = client.submit_job("model.mps").job_id
            leader_index = cluster["leader_id"] - 1
            pid = json.loads(cluster_file.with_name("processes.json").read_text())[leader_index][
                "pid"
            ]
            address = cluster["replicas"][leader_index]["address"]
            fetch_dashboard = create_dashboard_request(cluster_file, address)
            time.sleep(2 * DASHBOARD_WINDOW_SECONDS)
            print("| Dashboard requests/s | Committed nodes/s | Leader cores |\n|---:|---:|---:|")
            for rate in DASHBOARD_RATES * repeat_count:
                before, cpu_seconds = client.get_status(job_id), read_cpu_seconds(pid)
                end_time = time.monotonic() + DASHBOARD_WINDOW_SECONDS
                for remaining_count in reversed(range(int(rate * DASHBOARD_WINDOW_SECONDS))):
                    timer.time_call("dashboard", fetch_dashboard)
                    time.sleep(max(0, end_time - remaining_count / rate - time.monotonic()))
                time.sleep(max(0, end_time - time.monotonic()))
                after = timer.time_call("Python `get_status`", lambda: client.get_status(job_id))
                seconds = after.elapsed_seconds - before.elapsed_seconds
                node_rate = (after.node_count - before.node_count) / seconds
                cores = (read_cpu_seconds(pid) - cpu_seconds) / seconds
                print(f"| {rate} | {node_rate:,.0f} | {cores:.2f} |", flush=True)
            for _ in range(10):
                timer.time_command("status", "status")
                timer.time_command("status JOB", f"status {job_id}")
            print(f"\nThe page has {len(fetch_dashboard()):,} bytes. Median (maximum), ms:")
    for label, times in timer.seconds_by_label.items():
        print(f"- {label}: {format_milliseconds(times)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=["commands", "dashboard"])
    parser.add_argument("--binary", type=Path, default=Path("target/release/shunter"))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--workers", type=int, default=10_000, help="for dashboard")
    arguments = parser.parse_args()
    # SIGTERM then unwinds like Ctrl-C, which stops the clusters.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.benchmark == "commands":
        report_commands(arguments.binary.resolve(), arguments.repeats)
    else:
        report_dashboard(arguments.binary.resolve(), arguments.repeats, arguments.workers)


if __name__ == "__main__":
    main()
