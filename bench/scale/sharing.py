"""Measures a shared cluster: many small jobs, a preemption, and many large scenarios at once."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import shunter


class Cluster:
    def __init__(
        self, arguments: argparse.Namespace, directory: Path, processes: list[dict[str, Any]]
    ) -> None:
        self.arguments, self.directory = arguments, directory
        self.client = shunter.Client(directory / "cluster.toml")
        nodes = [Path("/proc", str(node["pid"])) for node in processes]
        self.coordinators, self.workers = nodes[: -arguments.workers], nodes[-arguments.workers :]

    def sum_worker_seconds(self) -> float:
        lines = [(worker / "stat").read_text().rpartition(")")[2] for worker in self.workers]
        return sum(int(ticks) for line in lines for ticks in line.split()[11:13]) / os.sysconf(
            "SC_CLK_TCK"
        )

    def wait_for_jobs(self, condition: Callable[[list[shunter.JobStatus]], bool]) -> None:
        while not condition(self.client.list_jobs(page_size=2)):
            time.sleep(0.05)


def measure_small_jobs(cluster: Cluster) -> dict[str, Any]:
    """Submits the models in turn from four clients, and compares the answers for each model."""
    models, seeds = cluster.arguments.models, range(cluster.arguments.jobs)

    def submit_jobs(offset: int) -> None:
        client = shunter.Client(cluster.directory / "cluster.toml")
        for seed in seeds[offset::4]:
            client.submit_job(models[seed % len(models)], seed=seed)

    start_seconds, start_time = cluster.sum_worker_seconds(), time.monotonic()
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(submit_jobs, range(4)))
    cluster.wait_for_jobs(lambda jobs: jobs[0].is_finished)
    seconds, jobs = time.monotonic() - start_time, cluster.client.list_jobs()
    answers = {(job.fields["model"]["hash"], job.status, f"{job.objective:.6g}") for job in jobs}
    assert len(answers) == len(models), answers
    thread_seconds = seconds * len(cluster.workers) * cluster.arguments.threads
    return {
        "seconds": seconds,
        "cpu_fraction": (cluster.sum_worker_seconds() - start_seconds) / thread_seconds,
        "assigned_fraction": sum(sum(job.fields["thread_seconds"].values()) for job in jobs)
        / thread_seconds,
    }


def measure_preemption(cluster: Cluster) -> dict[str, Any]:
    """Solves the first model to the gap. A second model preempts it for --seconds."""
    client, arguments, result = cluster.client, cluster.arguments, {}
    weekly_id = client.submit_job(
        arguments.models[0], gap=arguments.gap, seed=arguments.seed
    ).job_id
    start_time = time.monotonic()
    for model in arguments.models[1:2]:
        time.sleep(arguments.delay)
        urgent_id = client.submit_job(model, priority=1, time_limit=arguments.seconds).job_id
        submit_time = time.monotonic()
        cluster.wait_for_jobs(lambda jobs: jobs[0].assigned_thread_count == jobs[0].thread_count)
        result["seconds_to_all_threads"] = time.monotonic() - submit_time
        urgent = client.wait_for_job(urgent_id).job
        result["lost_seconds"] = sum(urgent.fields["thread_seconds"].values()) / urgent.thread_count
    job = client.wait_for_job(weekly_id).job
    return {**result, "seconds": time.monotonic() - start_time, "gap": job.gap}


def measure_scenarios(cluster: Cluster) -> dict[str, Any]:
    """Runs jobs with one thread each. Different tolerances give each its own model."""
    client, arguments = cluster.client, cluster.arguments
    for index in range(arguments.jobs):
        client.submit_job(
            arguments.models[0], max_threads=1, feasibility_tolerance=1e-9 * (index + 1)
        )
    time.sleep(arguments.seconds)
    jobs = client.list_jobs()
    statuses = [(node / "status").read_text() for node in cluster.coordinators]
    return {
        "jobs_with_threads": sum(job.assigned_thread_count > 0 for job in jobs),
        "jobs_with_solutions": sum(job.has_solution for job in jobs),
        "peak_coordinator_mib": [
            int(text.split("VmHWM:")[1].split()[0]) >> 10 for text in statuses
        ],
    }


MEASUREMENTS = {
    "small-jobs": measure_small_jobs,
    "preemption": measure_preemption,
    "scenarios": measure_scenarios,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=MEASUREMENTS)
    parser.add_argument("models", nargs="+")
    parser.add_argument("--binary", default="target/release/shunter")
    for name, default in {
        "replicas": 3,
        "workers": 6,
        "threads": 1,
        "jobs": 200,
        "seed": 0,
        "gap": 0.03,
        "delay": 20.0,
        "seconds": 10.0,
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        command = [arguments.binary, "up", "--json", "--quiet", f"--data-dir={directory}"]
        command += [
            f"--{name}={getattr(arguments, name)}" for name in ("replicas", "workers", "threads")
        ]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            try:
                cluster = Cluster(
                    arguments, Path(directory), json.loads(process.stdout.readline())["processes"]
                )
                print(json.dumps(MEASUREMENTS[arguments.measurement](cluster)))
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
