"""Run one solver once, as a child process that never outlives the run."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from .readers import read_solution
from .results import Result

PEER_SCRIPT = Path(__file__).with_name("peers.py")
# A solver that exceeds its time limit by this much is killed.
TIMEOUT_MARGIN_SECONDS = 60
CLUSTER_START_TIMEOUT_SECONDS = 60
STOP_TIMEOUT_SECONDS = 10


class RunError(Exception):
    """A child process gave no answer."""


@dataclass(frozen=True)
class Settings:
    binary: Path
    solvers: tuple[str, ...]
    thread_count: int
    worker_count: int
    time_limit_seconds: float
    gap: float
    repeat_count: int
    seeds: tuple[int, ...]
    solve_arguments: tuple[str, ...]


def parse_solver(solver: str) -> tuple[str, str, list[str]]:
    """Split `MODE[=BINARY][+NAME=VALUE...]` into the mode, the binary and the settings."""
    program, *solver_settings = solver.split("+")
    mode, _, binary = program.partition("=")
    return mode, binary, solver_settings


@contextlib.contextmanager
def start_process(command: list[str], log_path: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Start `command` in a new process group, and stop that group on exit."""
    with log_path.open("wb") as log:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log, process_group=0
        )
    with process:
        try:
            yield process
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGTERM)
                try:
                    process.wait(STOP_TIMEOUT_SECONDS)
                except subprocess.TimeoutExpired:
                    os.killpg(process.pid, signal.SIGKILL)


def run_command(command: list[str], directory: Path, timeout_seconds: float | None = None) -> bytes:
    log_path = directory / "stderr.log"
    with start_process(command, log_path) as process:
        output, _ = process.communicate(timeout=timeout_seconds)
    if process.returncode != 0:
        # With --json, the cause is near the start of the output; otherwise it ends the log.
        message = (output[:500] or log_path.read_bytes()[-500:]).decode(errors="replace")
        raise RunError(f"exit_code={process.returncode}: {message.strip()}")
    return output


@contextlib.contextmanager
def start_cluster(
    binary: str, worker_count: int, threads_per_worker: int, directory: Path
) -> Iterator[Path]:
    """Start 3 replicas and the workers on loopback; yield the cluster file."""
    data_directory, log_path = directory / "cluster", directory / "up.log"
    command = [binary, "up", "--data-dir", str(data_directory), "--replicas", "3"]
    command += ["--workers", str(worker_count), "--threads", str(threads_per_worker)]
    deadline = time.monotonic() + CLUSTER_START_TIMEOUT_SECONDS
    with start_process(command, log_path) as process:
        while not (data_directory / "processes.json").exists():
            if process.poll() is not None or time.monotonic() > deadline:
                raise RunError(f"the cluster did not start: {log_path.read_text()[-300:]}")
            time.sleep(0.02)
        yield data_directory / "cluster.toml"


@contextlib.contextmanager
def kill_nodes_at_first_solution(
    binary: str, cluster_path: Path, solution_path: Path
) -> Iterator[list[datetime]]:
    """SIGKILL the leader and two workers when `solution_path` appears; yield the kill time."""
    command = [binary, "status", "--json", "--cluster", str(cluster_path)]
    leader_id = json.loads(run_command(command, cluster_path.parent))["leader_id"]
    nodes = json.loads(cluster_path.with_name("processes.json").read_text())
    workers = [node for node in nodes if node["role"] == "worker"]
    if len(workers) < 3:
        raise RunError(f"crash needs at least 3 workers, not {len(workers)}")
    kill_times: list[datetime] = []
    finished = threading.Event()

    def kill_nodes() -> None:
        while not solution_path.exists():
            if finished.wait(0.001):
                return
        for node in [nodes[leader_id - 1], *workers[:2]]:
            os.kill(node["pid"], signal.SIGKILL)
        kill_times.append(datetime.now(UTC))

    thread = threading.Thread(target=kill_nodes)
    thread.start()
    try:
        yield kill_times
    finally:
        finished.set()
        thread.join()


def run_product(
    result: Result, model_arguments: list[str], settings: Settings, directory: Path
) -> dict[str, float] | None:
    mode, binary, solver_settings = parse_solver(result.solver)
    binary = binary or str(settings.binary)
    solution_path = directory / "solution.sol"
    command = [binary, "solve", *model_arguments, "--json", "--solution", str(solution_path)]
    command += ["--time-limit", str(settings.time_limit_seconds), "--gap", str(settings.gap)]
    command += [f"--set={setting}" for setting in solver_settings]
    command += [f"--seed={result.seed}"] * (result.seed != 0)
    command += settings.solve_arguments
    with contextlib.ExitStack() as stack:
        if mode in ("cluster", "crash"):
            threads_per_worker = settings.thread_count // settings.worker_count
            cluster = start_cluster(binary, settings.worker_count, threads_per_worker, directory)
            cluster_path = stack.enter_context(cluster)
            command += ["--cluster", str(cluster_path)]
        else:
            command += ["--threads", str(settings.thread_count)]
            command += ["--data-dir", str(directory / "data")]
        kill_times: list[datetime] = []
        if mode == "crash":
            kill_times = stack.enter_context(
                kill_nodes_at_first_solution(binary, cluster_path, solution_path)
            )
        start_time = time.monotonic()
        output = run_command(
            command, directory, settings.time_limit_seconds + TIMEOUT_MARGIN_SECONDS
        )
        result.seconds = time.monotonic() - start_time
    result.details = json.loads(output)
    if mode == "crash":
        finished_at = datetime.fromisoformat(result.details["finished_at"])
        result.details["was_interrupted"] = any(killed_at < finished_at for killed_at in kill_times)
    return read_solution(solution_path) if solution_path.exists() else None


def run_peer(
    result: Result, model_path: str, settings: Settings, directory: Path
) -> dict[str, float] | None:
    output_path = directory / "answer.json"
    limits = [settings.thread_count, settings.time_limit_seconds, settings.gap]
    command = [
        sys.executable,
        str(PEER_SCRIPT),
        result.solver,
        model_path,
        *map(str, limits),
        str(output_path),
    ]
    run_command(command, directory, settings.time_limit_seconds + TIMEOUT_MARGIN_SECONDS)
    result.details = json.loads(output_path.read_text())
    result.seconds = result.details.pop("seconds")
    values: dict[str, float] | None = result.details.pop("values")
    return values


def run_solver(
    result: Result, model_arguments: list[str], settings: Settings, directory: Path
) -> dict[str, float] | None:
    """Fill in `result`, and return the solver's solution."""
    try:
        if result.is_peer:
            values = run_peer(result, model_arguments[0], settings, directory)
        else:
            values = run_product(result, model_arguments, settings, directory)
    except subprocess.TimeoutExpired as error:
        result.seconds = error.timeout
        if result.is_peer:
            result.status = "time_limit"
        else:
            result.errors.append(f"no exit within {error.timeout} s")
        return None
    except (RunError, ValueError) as error:
        result.errors.append(str(error))
        return None
    for key in ("status", "objective", "bound", "node_count"):
        setattr(result, key, result.details.pop(key))
    return values
