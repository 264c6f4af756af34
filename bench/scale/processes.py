#!/usr/bin/env python3
"""Scale benchmarks with real worker processes on this machine. Each prints one JSON object."""

import argparse
import json
import random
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


@dataclass
class Product:
    binary: str
    directory: Path

    def run_command(self, *arguments: object) -> Json:
        command = [self.binary, *map(str, arguments), "--json", "--quiet"]
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
        result: Json = json.loads(output)
        return result

    def solve_alone(self, *arguments: object) -> Json:
        with TemporaryDirectory(dir=self.directory) as data_directory:
            return self.run_command("solve", *arguments, "--data-dir", data_directory)

    def generate_knapsack(self, preset: str, seed: int) -> Path:
        path = self.directory / f"{preset}.mps"
        self.run_command(
            "generate", "knapsack", "--preset", preset, "--seed", seed, "--output", path
        )
        return path

    @contextmanager
    def start_cluster(self, worker_count: int, thread_count: int) -> Iterator[Path]:
        """Yields the cluster file of 3 replicas, once all workers have joined."""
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
                yield Path(data_directory, "cluster.toml")
            finally:
                process.terminate()
                process.wait()


def get_node_rate(status: Json) -> float:
    return float(status["node_count"] / status["elapsed_seconds"])


def measure_node_rate(product: Product, arguments: argparse.Namespace) -> Json:
    """Compares one tree on all cores with as many independent one-thread solves."""
    job = [product.generate_knapsack("cluster", arguments.seed), "--time-limit", arguments.seconds]
    with ThreadPoolExecutor(arguments.cores) as executor:
        copies = executor.map(
            lambda _: product.solve_alone(*job, "--threads", 1), range(arguments.cores)
        )
        rate_per_copy = sum(map(get_node_rate, copies)) / arguments.cores
    result: Json = {"nodes_per_second_per_copy": round(rate_per_copy)}
    for worker_count, thread_count in list_layouts(arguments.cores):
        with product.start_cluster(worker_count, thread_count) as cluster:
            status = product.run_command("solve", *job, "--cluster", cluster)
        independent_rate = rate_per_copy * worker_count * thread_count
        result[f"{worker_count} x {thread_count}"] = {
            "fraction_of_independent_rate": round(get_node_rate(status) / independent_rate, 3),
            "busy_fraction": round(status["busy_fraction"], 4),
        }
    return result


def measure_node_count(product: Product, arguments: argparse.Namespace) -> Json:
    """Compares the nodes of parallel solves with those of one thread, at the optimal cutoff."""
    model = product.generate_knapsack("minute", arguments.seed)
    optimum = product.solve_alone(model, "--threads", arguments.cores)["objective"]
    job = [model, "--cutoff", optimum]
    statuses = {"1 x 1": product.solve_alone(*job, "--threads", 1)}
    for worker_count, thread_count in list_layouts(arguments.cores):
        with product.start_cluster(worker_count, thread_count) as cluster:
            layout = f"{worker_count} x {thread_count}"
            statuses[layout] = product.run_command("solve", *job, "--cluster", cluster)
    if any(
        (status["status"], status["objective"]) != ("optimal", optimum)
        for status in statuses.values()
    ):
        sys.exit(f"expected the optimum {optimum}: {statuses}")
    return {
        layout: {
            "node_ratio": round(status["node_count"] / statuses["1 x 1"]["node_count"], 3),
            "seconds": round(status["elapsed_seconds"], 2),
        }
        for layout, status in statuses.items()
    }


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
        nodes = json.loads(cluster.with_name("processes.json").read_text())
        memory = read_memory_bytes(next(node["pid"] for node in nodes if node["role"] == "worker"))
        status = product.run_command("solve", model, "--count", "--cluster", cluster)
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
    benchmarks = {
        "node-rate": measure_node_rate,
        "node-count": measure_node_count,
        "count": measure_count,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=benchmarks)
    parser.add_argument("--binary", default="target/release/shunter")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=32)
    parser.add_argument("--seconds", type=float, default=60, help="of each solve of node-rate")
    parser.add_argument("--workers", type=int, default=4000, help="processes of count")
    parser.add_argument("--items", type=int, default=36, help="variables of count")
    arguments = parser.parse_args()
    with TemporaryDirectory() as directory:
        product = Product(arguments.binary, Path(directory))
        print(json.dumps(benchmarks[arguments.benchmark](product, arguments)))


if __name__ == "__main__":
    main()
