#!/usr/bin/env python3
"""Scale benchmarks with real worker processes on this machine. Each prints one JSON object."""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

Json = dict[str, Any]
START_TIMEOUT_SECONDS = 300
MAX_WEIGHT = 100
LOWEST_PRIORITY = 19
# The fields of /proc/PID/stat, counted from the one after the command name.
USER_AND_SYSTEM_TICKS = slice(11, 13)


@dataclass
class Product:
    binary: str
    directory: Path
    # Receives a copy of the first replica's data directory after each cluster run.
    recording_directory: Path | None

    def run_command(self, *arguments: object) -> Json:
        command = [self.binary, *map(str, arguments), "--json", "--quiet"]
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
        result: Json = json.loads(output)
        return result

    def solve_alone(self, *arguments: object) -> Json:
        with TemporaryDirectory(dir=self.directory) as data_directory:
            return self.run_command("solve", *arguments, "--data-dir", data_directory)

    @contextmanager
    def start_cluster(self, worker_count: int, thread_count: int) -> Iterator[Path]:
        """Yields the directory of 3 replicas, once all workers have joined."""
        with TemporaryDirectory(dir=self.directory) as data_directory:
            command = [self.binary, "up", "--quiet", "--data-dir", data_directory]
            command += ["--workers", str(worker_count), "--threads", str(thread_count)]
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
            try:
                deadline = time.monotonic() + START_TIMEOUT_SECONDS
                while not Path(data_directory, "processes.json").exists():
                    if process.poll() is not None or time.monotonic() > deadline:
                        sys.exit(f"a cluster of {worker_count} workers did not start")
                    time.sleep(0.1)
                yield Path(data_directory)
            finally:
                process.terminate()
                process.wait()
            if self.recording_directory:
                replica = list_nodes(Path(data_directory), "coordinator")[0]["data_dir"]
                name = f"{worker_count}x{thread_count}"
                shutil.copytree(replica, self.recording_directory / name)


def list_nodes(cluster: Path, role: str) -> list[Json]:
    nodes = json.loads((cluster / "processes.json").read_text())
    return [node for node in nodes if node["role"] == role]


def get_node_rate(status: Json) -> float:
    """Heuristics run mostly at the start, so an unfinished solve counts only its search time."""
    is_finished = status["status"] == "optimal"
    seconds = status["elapsed_seconds"] if is_finished else status["thread_seconds"]["search"]
    return float(status["node_count"] / seconds)


def read_outside_search_seconds(cluster: Path, role: str) -> float:
    """Returns the processor time of the coordinators, or of the workers' I/O threads."""
    tick_count = 0
    for process_id in (node["pid"] for node in list_nodes(cluster, role)):
        thread = f"task/{process_id}/" if role == "worker" else ""
        fields = Path(f"/proc/{process_id}/{thread}stat").read_text().rsplit(")", 1)[1].split()
        tick_count += sum(map(int, fields[USER_AND_SYSTEM_TICKS]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def measure_speedup(product: Product, arguments: argparse.Namespace) -> Json:
    """Compares one tree on all cores with independent one-thread solves, at the optimal cutoff."""
    job = [arguments.model, "--format", arguments.format, "--cutoff", arguments.optimum]
    limit = ["--time-limit", arguments.seconds] if arguments.reference_nodes else []
    with ThreadPoolExecutor(arguments.cores) as executor:
        solve = [*job, *limit, "--threads", 1]
        futures = [executor.submit(product.solve_alone, *solve) for _ in range(arguments.cores)]
        copies = [future.result() for future in futures]
    rate_per_copy = sum(map(get_node_rate, copies)) / arguments.cores
    reference_nodes = arguments.reference_nodes or copies[0]["node_count"]
    result: Json = {"nodes_per_second_per_copy": round(rate_per_copy), "nodes": reference_nodes}
    for worker_count, thread_count in list_layouts(arguments.cores):
        with product.start_cluster(worker_count, thread_count) as cluster:
            status = product.run_command("solve", *job, "--cluster", cluster / "cluster.toml")
            roles = ["worker", "coordinator"]
            outside_seconds = {role: read_outside_search_seconds(cluster, role) for role in roles}
        if (status["status"], status["objective"]) != ("optimal", arguments.optimum):
            sys.exit(f"expected the optimum {arguments.optimum}: {status}")
        thread_seconds = worker_count * thread_count * status["elapsed_seconds"]
        result[f"{worker_count} x {thread_count}"] = {
            "seconds": round(status["elapsed_seconds"], 1),
            "node_ratio": round(status["node_count"] / reference_nodes, 3),
            "efficiency": round(reference_nodes / rate_per_copy / thread_seconds, 3),
            "busy_fraction": round(status["busy_fraction"], 4),
            "overhead_fractions": {
                role: round(seconds / thread_seconds, 4)
                for role, seconds in outside_seconds.items()
            },
        }
    return result


def list_layouts(core_count: int) -> list[tuple[int, int]]:
    """Returns (processes, threads): one process, and one per core that the replicas leave."""
    return [(1, core_count), (max(1, core_count - 2), 1)]


def measure_count(product: Product, arguments: argparse.Namespace) -> Json:
    """Counts the points of a two-row knapsack on many one-thread processes."""
    generator = random.Random(arguments.seed)
    rows = [[generator.randint(1, MAX_WEIGHT) for _ in range(arguments.items)] for _ in range(2)]
    model = product.directory / "count.lp"
    model.write_text(format_knapsack(rows))
    with product.start_cluster(arguments.workers, 1) as cluster:
        workers = list_nodes(cluster, "worker")
        memory = read_memory_bytes(workers[0]["pid"])
        # At equal priority, a replica would get no more time than one of the workers on its core.
        for worker in workers:
            os.setpriority(os.PRIO_PROCESS, worker["pid"], LOWEST_PRIORITY)
        cluster_file = cluster / "cluster.toml"
        status = product.run_command("solve", model, "--count", "--cluster", cluster_file)
    expected_count = count_knapsack_points(rows)
    if int(status["solution_count"]) != expected_count:
        sys.exit(f"counted {status['solution_count']} points, expected {expected_count}")
    fields = ["solution_count", "node_count", "elapsed_seconds", "worker_count", "busy_fraction"]
    return {field: status[field] for field in fields} | {"idle_worker_bytes": memory}


def format_knapsack(rows: list[list[int]]) -> str:
    """Returns an LP file in which each capacity is half of its row's weight."""
    names = [f"x{index}" for index in range(len(rows[0]))]
    lines = ["Maximize", " + ".join(names), "Subject To"]
    for row in rows:
        terms = " + ".join(f"{weight} {name}" for weight, name in zip(row, names, strict=True))
        lines.append(f"{terms} <= {sum(row) // 2}")
    return "\n".join([*lines, "Binary", " ".join(names), "End", ""])


def count_knapsack_points(rows: list[list[int]]) -> int:
    """A dynamic program over both activities. One integer packs the counters of the second one."""
    first_capacity, second_capacity = (sum(row) // 2 for row in rows)
    counter_bits = len(rows[0]) + 1
    mask = (1 << counter_bits * (second_capacity + 1)) - 1
    table = [1] + [0] * first_capacity
    for first_weight, second_weight in zip(*rows, strict=True):
        for activity in range(first_capacity, first_weight - 1, -1):
            table[activity] += (
                table[activity - first_weight] << counter_bits * second_weight
            ) & mask
    # The remainder by 2^b - 1 is the sum of the digits in base 2^b.
    return sum(table) % ((1 << counter_bits) - 1)


def read_memory_bytes(process_id: int) -> dict[str, int]:
    """Returns the resident memory, and the part of it that is not the shared binary."""
    fields = (line.split() for line in Path(f"/proc/{process_id}/status").read_text().splitlines())
    return {
        field[0][:-1]: int(field[1]) << 10 for field in fields if field[0] in ("VmRSS:", "RssAnon:")
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/shunter")
    parser.add_argument("--record", type=Path, help="keeps a replica's log of each run here")
    commands = parser.add_subparsers(required=True)
    speedup = commands.add_parser("speedup", help=measure_speedup.__doc__)
    speedup.set_defaults(measure=measure_speedup)
    speedup.add_argument("model")
    speedup.add_argument("--format", default="mps")
    speedup.add_argument("--optimum", type=float, required=True)
    speedup.add_argument("--cores", type=int, default=32)
    speedup.add_argument(
        "--reference-nodes",
        type=int,
        help="the nodes of a whole one-thread solve; the copies then stop after --seconds, "
        "which overstates the efficiency",
    )
    speedup.add_argument("--seconds", type=float, default=60)
    count = commands.add_parser("count", help=measure_count.__doc__)
    count.set_defaults(measure=measure_count)
    count.add_argument("--workers", type=int, default=4000)
    count.add_argument("--items", type=int, default=36)
    count.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with TemporaryDirectory() as directory:
        product = Product(arguments.binary, Path(directory), arguments.record)
        print(json.dumps(arguments.measure(product, arguments)))


if __name__ == "__main__":
    main()
