"""One seeded run on this machine: start a cluster, load it, inject faults, and let it finish."""

import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from .client import CommandClient
from .client_pool import LivenessError
from .cluster import LocalCluster
from .history import Recorder
from .large_models import copy_solved_model, create_large_models
from .medium_models import MODEL_SHAPES, create_medium_model
from .replica_faults import ReplicaFaults
from .worker_faults import WorkerFaults, inject_peer_link_faults
from .workload import Workload, WorkloadOptions


@dataclass(frozen=True)
class RunOptions:
    """Without `fault_names`, the seed draws replica faults for `fault_seconds`.

    `large_model_count` is per family. A soak run deletes its old jobs, and never ends a minority of
    the replicas and two workers, so that a leak in them accumulates.
    """

    binary: Path
    seed: int
    output_directory: Path
    replica_count: int = 3
    fault_seconds: float = 30.0
    job_search_seconds: float = 20.0
    fault_names: tuple[str, ...] = ()
    pause_seconds: float | None = None
    worker_thread_counts: tuple[int, ...] = ()
    large_model_count: int = 0
    large_model_scale: int = 1
    has_medium_models: bool = False
    model_paths: tuple[Path, ...] = ()
    has_small_worker: bool = True
    is_soak: bool = False
    upgrade_binary: Path | None = None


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


@dataclass(frozen=True)
class LocalRun:
    cluster: LocalCluster
    workload: Workload
    recorder: Recorder


def record_local_run(options: RunOptions, workload_type: type[Workload] = Workload) -> None:
    """Writes the history, the audit exports and the nodes' files to `output_directory`."""
    with open_local_run(options, workload_type) as run:
        run_faults(options, run)


@contextmanager
def open_cluster(options: RunOptions) -> Iterator[tuple[LocalCluster, Recorder]]:
    directory = options.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    with (
        closing(Recorder(directory / "history.jsonl")) as recorder,
        closing(LocalCluster(options.binary, directory / "cluster", recorder)) as cluster,
    ):
        cluster.has_small_worker = options.has_small_worker
        cluster.start(options.replica_count, choose_thread_counts(options))
        bootstrap_cluster(cluster)
        yield cluster, recorder


@contextmanager
def open_local_run(
    options: RunOptions, workload_type: type[Workload] = Workload
) -> Iterator[LocalRun]:
    """Starts the cluster and its clients."""
    binary, seed, directory = options.binary, options.seed, options.output_directory
    directory.mkdir(parents=True)
    large_models = create_large_models(
        binary, directory, seed, options.large_model_count, options.large_model_scale
    )
    if options.has_medium_models:
        shape_indices = range(len(MODEL_SHAPES))
        large_models += [create_medium_model(directory, seed, index) for index in shape_indices]
    large_models += [copy_solved_model(path, directory) for path in options.model_paths]
    with open_cluster(options) as (cluster, recorder), ExitStack() as stack:
        if options.is_soak:
            for node in [*cluster.replicas[: options.replica_count // 2], *cluster.workers[:2]]:
                node.is_long_lived = True
        workload_options = WorkloadOptions(
            seed,
            cluster.credentials,
            directory,
            options.job_search_seconds,
            CommandClient(binary, cluster.cluster_file),
            tuple(large_models),
            should_delete_old_jobs=options.is_soak,
        )
        workload = workload_type(workload_options, recorder)
        stack.callback(workload.stop)
        workload.start([replica.address for replica in cluster.replicas])
        yield LocalRun(cluster, workload, recorder)


def choose_thread_counts(options: RunOptions) -> list[int]:
    """Cuts are pooled only while the connected workers have at least 4 threads in all."""
    if options.worker_thread_counts:
        return list(options.worker_thread_counts)
    if options.large_model_count or options.has_medium_models or options.model_paths:
        return random.Random(options.seed).choice([[2, 2, 2], [3, 2], [2, 2, 1]])
    return random.Random(options.seed).choice([[2, 1, 1], [2, 2], [3, 1]])


def run_faults(options: RunOptions, run: LocalRun) -> None:
    with suppress(LivenessError):
        run.workload.warm_up()
        inject_faults(options, run)
        run.workload.drain()


@contextmanager
def inject_worker_faults(
    options: RunOptions, cluster: LocalCluster, recorder: Recorder
) -> Iterator[None]:
    with ThreadPoolExecutor(len(cluster.workers) + 1) as executor, ExitStack() as stack:
        is_stopped = threading.Event()
        task = executor.submit(inject_peer_link_faults, cluster, recorder, options.seed, is_stopped)
        stack.callback(task.result)
        stack.callback(is_stopped.set)
        for worker in cluster.workers:
            # Long pauses spare the first worker, so that the others return to a changed tree.
            seconds = None if worker is cluster.workers[0] else options.pause_seconds
            worker_faults = WorkerFaults(cluster, worker, recorder, options.seed, seconds)
            stack.callback(executor.submit(worker_faults.run).result)
            stack.callback(worker_faults.stop)
        yield


def inject_faults(options: RunOptions, run: LocalRun) -> None:
    seed, pause_seconds, cluster = options.seed, options.pause_seconds, run.cluster
    replica_faults = ReplicaFaults(cluster, run.workload, run.recorder, seed, pause_seconds)
    with inject_worker_faults(options, cluster, run.recorder):
        deadline = time.monotonic() + options.fault_seconds
        for name in options.fault_names:
            replica_faults.inject(name)
        while not options.fault_names and time.monotonic() < deadline:
            replica_faults.inject(None)
