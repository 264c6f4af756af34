"""The clients of the scenario `jobs`: those of `mixed`, two more owners of long jobs, and an
operator who keeps changing priorities and thread limits, so that the jobs preempt each other."""

import random

from .client import HttpClient
from .history import Operation
from .workload import Workload

MIN_PREEMPTION_COUNT = 10


class JobsWorkload(Workload):
    def start(self, addresses: list[str]) -> None:
        self._served_job_ids: set[str] = set()
        self._preemption_count = 0
        self._has_shared_cluster = False
        super().start(addresses)
        self._start_loop("prioritizer", self._change_share, 0.15)

    def drain(self) -> None:
        def is_covered() -> bool:
            return self._has_shared_cluster and self._preemption_count >= MIN_PREEMPTION_COUNT

        self.expect("availability", "jobs have shared the workers, and were preempted", is_covered)
        super().drain()

    def _choose_families(self, generator: random.Random) -> list[str]:
        return ["count", "count_cutoff", *generator.sample(["blocks", "mixed", "sparse"], 2)]

    def _change_share(self, generator: random.Random, client: HttpClient) -> None:
        thread_count = generator.choice([None, 1, 2, 3])
        limit = {"max_threads": thread_count} if thread_count else {"remove_max_threads": True}
        if job_id := self._choose_long_job(generator):
            self._send(
                generator, client, "update", job_id, {"priority": generator.randint(-1, 1), **limit}
            )

    def _record(self, operation: Operation) -> Operation:
        with self._lock:
            for job in (job for job in operation.jobs if job["status"] == "running"):
                if job["assigned_worker_count"]:
                    self._served_job_ids.add(job["job_id"])
                    self._has_shared_cluster |= job["assigned_worker_count"] < job["worker_count"]
                elif job["job_id"] in self._served_job_ids and job["worker_count"]:
                    self._served_job_ids.remove(job["job_id"])
                    self._preemption_count += 1
        return super()._record(operation)
