"""Record objective and bound over time for one model, and print them as a table.

Without --peers, Shunter solves the model through 3 replicas on loopback, and `shunter check` and
HiGHS verify the schedule. Each block of the output is a line `# SOLVER NOTE...` followed by lines
`SECONDS OBJECTIVE BOUND`, which plot_progress.py draws. All times include parsing.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from runner.peers import convert_infinity_to_none
from runner.readers import read_solution
from runner.solvers import PEER_SCRIPT, run_command, start_cluster, start_process

CHECKPOINT_SECONDS = (10, 15, 20, 30, 45, 60, 90, 120, 180, 240, 300, 420, 600, 900, 1200, 1500)
REPORTED_GAPS = (0.1, 0.05, 0.04, 0.03, 0.02, 0.01)
SAMPLE_INTERVAL_SECONDS = 0.5
RESTART_DELAY_SECONDS = 2
# A peer's own clock starts after parsing, and some phases ignore its time limit.
PEER_TIMEOUT_MARGIN_SECONDS = 8


class Sample(NamedTuple):
    seconds: float
    objective: float | None
    bound: float | None


@dataclass
class Record:
    label: str
    samples: list[Sample] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)


def read_peak_megabytes(process_id: int) -> int:
    """Return 0 for a process that has ended."""
    try:
        lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return sum(int(line.split()[1]) for line in lines if line.startswith("VmHWM:")) // 1024


def parse_peer_output(lines: Iterable[str]) -> list[Sample]:
    start_time, samples = time.monotonic(), []
    for line in lines:
        if match := re.match(r"#\w+ +\S+ +best:(\S+) +next:\[(\S+),(\S+)\]", line):
            objective, lowest, highest = map(float, match.groups())
            values = objective, lowest if objective >= highest else highest
            samples.append(
                Sample(time.monotonic() - start_time, *map(convert_infinity_to_none, values))
            )
        elif re.match(r"\[[\d.]+, ", line):
            samples.append(Sample(*json.loads(line)))
    return samples


def record_peer(peer: str, model_path: str, time_limit: float) -> Record:
    """`peer` is SOLVER:THREAD_COUNT."""
    solver, thread_count = peer.split(":")
    record, peak_megabytes = Record(peer), 0
    with tempfile.TemporaryDirectory() as directory:
        answer_path = Path(directory, "answer.json")
        arguments = [solver, model_path, thread_count, time_limit, 0, answer_path, "--progress"]
        deadline = time.monotonic() + time_limit + PEER_TIMEOUT_MARGIN_SECONDS
        command = [sys.executable, str(PEER_SCRIPT), *map(str, arguments)]
        with (
            subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process,
            ThreadPoolExecutor(1) as executor,
        ):
            samples = executor.submit(parse_peer_output, process.stdout or [])
            while process.poll() is None and time.monotonic() < deadline:
                peak_megabytes = max(peak_megabytes, read_peak_megabytes(process.pid))
                time.sleep(SAMPLE_INTERVAL_SECONDS)
            exit_code = process.poll()
            process.kill()
        record.samples = samples.result()
        if exit_code == 0:
            answer = json.loads(answer_path.read_text())
            seconds = min(answer["seconds"], time_limit)
            if answer["objective"] is not None:
                record.samples.append(Sample(seconds, answer["objective"], answer["bound"]))
                record.samples.sort(key=lambda sample: sample.seconds)
    record.notes += [f"peak_mb={peak_megabytes}", f"exit_code={exit_code}"]
    return record


class Cluster:
    """The client's view of a running local cluster."""

    def __init__(self, binary: str, cluster_path: Path) -> None:
        self.binary, self.cluster_path = binary, cluster_path
        self.nodes = json.loads(cluster_path.with_name("processes.json").read_text())
        self.peak_megabytes = {"coordinator": 0, "worker": 0}

    def run_client(self, *arguments: str) -> Any:
        command = [self.binary, *arguments, "--json", "--cluster", str(self.cluster_path)]
        return json.loads(run_command(command, self.cluster_path.parent))

    def measure_memory(self) -> None:
        for node in self.nodes:
            peak = max(self.peak_megabytes[node["role"]], read_peak_megabytes(node["pid"]))
            self.peak_megabytes[node["role"]] = peak

    def restart_leader_and_worker(self, stack: contextlib.ExitStack) -> None:
        leader = self.nodes[self.run_client("status")["leader_id"] - 1]
        worker = next(node for node in self.nodes if node["role"] == "worker")
        for node in (leader, worker):
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(RESTART_DELAY_SECONDS)
        for node in (leader, worker):
            log_path = self.cluster_path.with_name(f"restarted-{node['role']}.log")
            node["pid"] = stack.enter_context(start_process(node["argv"], log_path)).pid


def verify_with_highs(model_path: str, solution_path: str, objective: float) -> None:
    """Fix each column at its value in the solution, and let HiGHS solve the model."""
    import highspy

    solver = highspy.Highs()
    solver.setOptionValue("output_flag", False)
    solver.readModel(model_path)
    model, solution = solver.getLp(), read_solution(Path(solution_path))
    values = [solution.get(name, 0.0) for name in model.col_names_]
    model.col_lower_ = list(map(max, model.col_lower_, values))
    model.col_upper_ = list(map(min, model.col_upper_, values))
    solver.passModel(model)
    solver.run()
    status, highs_objective = solver.getModelStatus(), solver.getObjectiveValue()
    is_equal = abs(highs_objective - objective) <= 1e-9 * max(1, abs(objective))
    if status != highspy.HighsModelStatus.kOptimal or not is_equal:
        raise SystemExit(f"HiGHS gives {status} with {highs_objective}, expected {objective}")


def record_shunter(options: argparse.Namespace) -> Record:
    record = Record(f"shunter:{options.workers * options.threads}")
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        starter = start_cluster(options.binary, options.workers, options.threads, directory)
        cluster = Cluster(options.binary, stack.enter_context(starter))
        arguments = ["submit", options.model, "--time-limit", str(options.time_limit)]
        arguments += ["--start", options.start] if options.start else []
        start_time, kill_seconds = time.monotonic(), options.kill_at
        job_id, status = cluster.run_client(*arguments)["job_id"], {"status": "queued"}
        while status["status"] in ("queued", "running"):
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            cluster.measure_memory()
            if kill_seconds is not None and time.monotonic() - start_time > kill_seconds:
                record.notes.append(f"killed_at={kill_seconds:g}")
                cluster.restart_leader_and_worker(stack)
                kill_seconds = None
            status = cluster.run_client("status", job_id)
            values: list[Any] = [status["objective"], status["bound"]]
            record.samples.append(Sample(time.monotonic() - start_time, *values))
        record.notes += [f"{role}_mb={peak}" for role, peak in cluster.peak_megabytes.items()]
        if (objective := record.samples[-1].objective) is not None:
            solution_path = options.solution or str(directory / "solution.sol")
            cluster.run_client("solution", job_id, "--solution", solution_path)
            run_command([options.binary, "check", options.model, solution_path], directory)
            verify_with_highs(options.model, solution_path, objective)
            record.notes.append("accepted_by=check,highs")
    return record


def list_gap_times(samples: list[Sample]) -> list[str]:
    gaps = [
        (seconds, abs(objective - bound) / abs(objective))
        for seconds, objective, bound in samples
        if objective and bound is not None
    ]
    times = {limit: [seconds for seconds, gap in gaps if gap <= limit] for limit in REPORTED_GAPS}
    return [f"{limit:.0%}_at={reached[0]:.1f}" for limit, reached in times.items() if reached]


def format_record(record: Record, time_limit: float) -> str:
    """List the first solution and the state at each checkpoint, without repeated states."""
    first_times = [sample.seconds for sample in record.samples if sample.objective is not None][:1]
    checkpoints = [seconds for seconds in CHECKPOINT_SECONDS if seconds < time_limit]
    header = ["#", record.label, *record.notes, *list_gap_times(record.samples)]
    lines, previous = [" ".join(header)], "- -"
    for seconds in sorted({*first_times, *checkpoints, time_limit}):
        reached = [sample for sample in record.samples if sample.seconds <= seconds]
        values = reached[-1][1:] if reached else (None, None)
        text = " ".join("-" if value is None else f"{value:.8g}" for value in values)
        if text != previous:
            lines.append(f"{seconds:.4g} {text}")
        previous = text
    return "\n".join(lines)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("--time-limit", type=float, default=300)
    parser.add_argument("--peers", nargs="+", metavar="SOLVER:THREADS", help="run these at once")
    parser.add_argument("--binary", default="target/release/shunter")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="for each worker")
    parser.add_argument(
        "--kill-at",
        type=float,
        metavar="SECONDS",
        help="SIGKILL the leader and a worker, and restart",
    )
    parser.add_argument("--start", help="a starting solution")
    parser.add_argument("--solution", help="keep the schedule in this file")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    if options.peers:
        with ThreadPoolExecutor(len(options.peers)) as executor:
            futures = [
                executor.submit(record_peer, peer, options.model, options.time_limit)
                for peer in options.peers
            ]
        records = [future.result() for future in futures]
    else:
        records = [record_shunter(options)]
    for record in records:
        print(format_record(record, options.time_limit))


if __name__ == "__main__":
    main()
