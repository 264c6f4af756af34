"""Faults of the workers. They run at the same time as the faults of the replicas.

A worker that is paused or cut off for long loses its leaves to others, and returns as a duplicate
with old results.
"""

import random
import threading

from .cluster import LocalCluster, Node
from .disk_faults import corrupt_file
from .history import Recorder
from .network import Rule, list_links, list_two_way_links

#: The methods of WorkerFaults that a schedule draws from, with their weights.
WORKER_FAULT_WEIGHTS = {
    "kill_worker": 3,
    "terminate_worker": 2,
    "pause_worker": 3,
    "cut_worker": 4,
    "reset_worker_connection": 2,
}
FATAL_FAULTS = ("kill_worker", "terminate_worker")


def draw_outage_seconds(generator: random.Random) -> float:
    return generator.choice([1.0, 3.0, 6.0, 12.0]) * generator.uniform(0.7, 1.3)


def inject_peer_link_faults(
    cluster: LocalCluster, recorder: Recorder, seed: int, is_stopped: threading.Event
) -> None:
    """Disturbs the links between some workers and the others, in one direction or in both."""
    generator = random.Random(f"peer-links-{seed}")
    names = [worker.name for worker in cluster.workers]
    while len(names) > 1 and not is_stopped.wait(generator.uniform(0.5, 8.0)):
        side = generator.sample(names, generator.randrange(1, len(names)))
        others = [name for name in names if name not in side]
        links = generator.choice([list_links, list_two_way_links])(side, others)
        action = generator.choice(["hold", "drop", "reset", "delay"])
        with (
            recorder.record_interval("fault", side, f"{action}_peer_links"),
            cluster.network.apply_rule(Rule(action, links, generator.uniform(0.1, 1.5))),
        ):
            is_stopped.wait(draw_outage_seconds(generator))


class WorkerFaults:
    """Injects faults into one worker."""

    def __init__(
        self,
        cluster: LocalCluster,
        worker: Node,
        recorder: Recorder,
        seed: int,
        pause_seconds: float | None,
    ) -> None:
        self._cluster = cluster
        self._worker = worker
        self._recorder = recorder
        self._generator = random.Random(f"{worker.name}-{seed}")
        self._pause_seconds = pause_seconds
        self._is_stopped = threading.Event()

    def run(self) -> None:
        excluded_names = FATAL_FAULTS if self._worker.is_long_lived else ()
        names = [name for name in WORKER_FAULT_WEIGHTS if name not in excluded_names]
        weights = [WORKER_FAULT_WEIGHTS[name] for name in names]
        while not self._is_stopped.wait(self._generator.uniform(0.5, 8.0)):
            name = self._generator.choices(names, weights)[0]
            with self._recorder.record_interval("fault", [self._worker.name], name):
                getattr(self, name)()

    def stop(self) -> None:
        self._is_stopped.set()

    def kill_worker(self) -> None:
        self._worker.kill()
        cache_fault = self._generator.choice(["none", "none", "empty", "corrupt"])
        file_generator = random.Random(self._generator.random())
        if cache_fault == "empty":
            self._worker.empty_disk()
        elif cache_fault == "corrupt":
            for path in self._worker.data_directory.rglob("*"):
                if path.is_file():
                    corrupt_file(path, file_generator)
        self._is_stopped.wait(self._generator.uniform(0.0, 2.0))
        self._worker.start()

    def terminate_worker(self) -> None:
        self._worker.terminate()
        self._is_stopped.wait(self._generator.uniform(0.0, 1.0))
        self._worker.start()

    def pause_worker(self) -> None:
        with self._worker.pause():
            self._is_stopped.wait(self._pause_seconds or draw_outage_seconds(self._generator))

    def cut_worker(self) -> None:
        worker, replicas = [self._worker.name], self._list_replica_names()
        directions = [
            list_links(worker, replicas),
            list_links(replicas, worker),
            list_two_way_links(worker, replicas),
        ]
        with self._cluster.network.apply_rule(Rule("hold", self._generator.choice(directions))):
            self._is_stopped.wait(draw_outage_seconds(self._generator))

    def reset_worker_connection(self) -> None:
        """Loses the acknowledgements of committed results, so that the worker sends them again."""
        worker, replicas = [self._worker.name], self._list_replica_names()
        network = self._cluster.network
        with network.apply_rule(Rule("drop", list_links(replicas, worker))):
            self._is_stopped.wait(self._generator.uniform(0.3, 1.5))
        with network.apply_rule(Rule("reset", list_links(worker, replicas))):
            self._is_stopped.wait(self._generator.uniform(0.3, 1.0))

    def _list_replica_names(self) -> list[str]:
        return [node.name for node in self._cluster.nodes if node.replica_id]
