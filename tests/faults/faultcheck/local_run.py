"""One seeded run on this machine: start a cluster, load it, inject faults, and let it finish."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from pathlib import Path

from .client import CommandClient
from .cluster import LocalCluster
from .history import Recorder
from .replica_faults import ReplicaFaults
from .worker_faults import WorkerFaults
from .workload import LivenessError, Workload, WorkloadOptions


@dataclass(frozen=True)
class RunOptions:
    """Without `fault_names`, the seed draws replica faults for `fault_seconds`."""

    binary: Path
    seed: int
    output_directory: Path
    replica_count: int = 3
    fault_seconds: float = 30.0
    job_search_seconds: float = 20.0
    fault_names: tuple[str, ...] = ()
    pause_seconds: float | None = None


def bootstrap_cluster(cluster: LocalCluster) -> None:
    deadline = time.monotonic() + 60
    while (result := cluster.commands.run("bootstrap")).returncode != 0:
        if time.monotonic() > deadline:
            raise RuntimeError(f"bootstrap failed: {result.stdout}")
        time.sleep(0.2)
    while not all(cluster.probe(replica, "ready") for replica in cluster.replicas):
        if time.monotonic() > deadline:
            raise RuntimeError("the replicas are not ready 60 s after their start")
        time.sleep(0.05)


def record_local_run(options: RunOptions) -> None:
    """Writes the history, the audit exports and the nodes' files to `output_directory`."""
    directory = options.output_directory
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        recorder = stack.enter_context(closing(Recorder(directory / "history.jsonl")))
        cluster = LocalCluster(options.binary, directory / "cluster", recorder)
        stack.callback(cluster.close)
        thread_counts = random.Random(options.seed).choice([[2, 1, 1], [2, 2], [3, 1]])
        cluster.start(options.replica_count, thread_counts)
        bootstrap_cluster(cluster)
        workload_options = WorkloadOptions(
            options.seed,
            cluster.credentials,
            directory,
            options.job_search_seconds,
            CommandClient(options.binary, cluster.cluster_file),
        )
        workload = Workload(workload_options, recorder)
        stack.callback(workload.stop)
        workload.start([replica.address for replica in cluster.replicas])
        with suppress(LivenessError):
            workload.warm_up()
            inject_faults(options, cluster, workload, recorder)
            workload.drain()


def inject_faults(
    options: RunOptions, cluster: LocalCluster, workload: Workload, recorder: Recorder
) -> None:
    seed, pause_seconds = options.seed, options.pause_seconds
    replica_faults = ReplicaFaults(cluster, workload, recorder, seed, pause_seconds)
    with ThreadPoolExecutor(len(cluster.workers)) as executor, ExitStack() as stack:
        for worker in cluster.workers:
            # Long pauses spare the first worker, so that the others return to a changed tree.
            seconds = None if worker is cluster.workers[0] else pause_seconds
            worker_faults = WorkerFaults(cluster, worker, recorder, seed, seconds)
            stack.callback(executor.submit(worker_faults.run).result)
            stack.callback(worker_faults.stop)
        deadline = time.monotonic() + options.fault_seconds
        for name in options.fault_names:
            replica_faults.inject(name)
        while not options.fault_names and time.monotonic() < deadline:
            replica_faults.inject(None)
