"""The scenario `progress`: after the last fault, a job keeps its open nodes and commits new ones.

The last fault loses every worker with its cache, and the leader. So nothing but the ledger tells
the new processes how far the job was.
"""

import random
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial

from .client import HttpClient
from .client_pool import LivenessError
from .cluster import LocalCluster
from .engine_jobs import create_engine_request
from .history import JsonObject, Recorder
from .local_run import LocalRun, RunOptions, inject_faults, open_cluster
from .log_events import count_log_events
from .workload import LARGE_FAMILY, Workload, WorkloadOptions

#: Tells a hang from a slow machine. The window tree begins after 90 s.
TREE_TIMEOUT_SECONDS = 600.0
#: The running time for which a tree grows before the last fault, and is watched after it. New
#: workers may restart a tree only once they have seen half of its running time.
TREE_AGE_SECONDS, WATCH_SECONDS = 10.0, 8.0


class ProgressWorkload(Workload):
    """Reads and updates one job."""

    def start_job(self, addresses: list[str], request: JsonObject) -> None:
        for address in addresses:
            self.add_address(address)
        self._long_job_ids[LARGE_FAMILY] = self.send_request("submit", request)["job_id"]
        self._start_loop("updater", self._update_job, 0.1)

    def send_request(self, kind: str, request: JsonObject | None = None) -> JsonObject:
        """Returns the job's status from the first answer."""
        jobs: list[JsonObject] = []
        with closing(HttpClient(self._credentials)) as client:
            send = partial(self._send, random.Random(), client, kind)

            def try_request() -> bool:
                jobs.extend(send(self._long_job_ids.get(LARGE_FAMILY), request).jobs)
                return bool(jobs)

            if not try_request():
                self.expect("availability", f"{kind} is answered", try_request)
        return jobs[0]


def record_progress_run(options: RunOptions, engine: str) -> None:
    directory = options.output_directory
    with open_cluster(options) as (cluster, recorder), ExitStack() as stack:
        stack.enter_context(suppress(LivenessError))
        workload_options = WorkloadOptions(options.seed, cluster.credentials, directory, 0.0)
        workload = ProgressWorkload(workload_options, recorder)
        stack.callback(workload.stop)
        request = create_engine_request(engine, options.binary, directory, options.seed)
        workload.start_job([replica.address for replica in cluster.replicas], request)
        checker = ProgressChecker(cluster, workload, recorder)
        checker.wait_for_tree(age_seconds=0.0)
        inject_faults(options, LocalRun(cluster, workload, recorder))
        checker.check_last_fault(engine)


class ProgressChecker:
    def __init__(self, cluster: LocalCluster, workload: ProgressWorkload, recorder: Recorder):
        self._cluster = cluster
        self._workload = workload
        self._recorder = recorder
        #: The restarts so far, and a running time at which the tree after them had branched.
        self._tree_start: tuple[int, float] | None = None

    def _count_events(self, name: str) -> int:
        return count_log_events(self._cluster.directory)[f"log {name}"]

    def wait_for_tree(self, age_seconds: float) -> None:
        def has_tree() -> bool:
            restart_count = self._count_events("tree restarts")
            job = self._workload.send_request("status")
            if job["status"] != "running":
                self._recorder.record_check("progress", f"the job is still running: {job}", False)
                raise LivenessError
            if job["open_node_count"] < 2:
                self._tree_start = None
                return False
            if not self._tree_start or self._tree_start[0] != restart_count:
                self._tree_start = restart_count, job["elapsed_seconds"]
            return bool(job["elapsed_seconds"] >= self._tree_start[1] + age_seconds)

        description = f"the job has had a tree for {age_seconds} s"
        self._workload.expect("progress", description, has_tree, TREE_TIMEOUT_SECONDS)

    def _expect_status(self, description: str, condition: Callable[[JsonObject], bool]) -> None:
        def is_met() -> bool:
            job = self._workload.send_request("status")
            return job["status"] in ("optimal", "counted") or condition(job)

        self._workload.expect("progress", description, is_met, TREE_TIMEOUT_SECONDS)

    def _fail_over(self) -> JsonObject:
        leader = self._cluster.find_leader() or self._cluster.replicas[0]
        leader.kill()
        job = self._workload.send_request("status")
        leader.start()
        return job

    def check_last_fault(self, engine: str) -> None:
        self.wait_for_tree(TREE_AGE_SECONDS)
        for worker in self._cluster.workers:
            worker.kill()
            worker.empty_disk()
        before = self._workload.send_request("cancel")
        restart_count = self._count_events("tree restarts")
        state_count = self._count_events("committed decomposition states")
        engine_count = self._count_events(f"{engine} engines")
        self._workload.send_request("resume")
        after = self._fail_over()
        counts = [(job["node_count"], job["open_node_count"]) for job in (before, after)]
        description = f"a resume and a failover keep the nodes and the open nodes: {counts}"
        self._recorder.record_check("progress", description, counts[0] == counts[1])

        for worker in self._cluster.workers:
            worker.start()
        # A restart just before the last fault leaves a tree that is too young to be kept.
        if self._tree_start and self._tree_start[0] == restart_count:
            self._check_tree_is_kept(before, restart_count)
        if engine_count:
            self._workload.expect(
                "progress",
                f"the new workers start the {engine} engine again",
                lambda: self._count_events(f"{engine} engines") > engine_count,
            )
        self._expect_status(
            "the job commits a node after the last fault",
            lambda job: job["node_count"] > before["node_count"],
        )
        if engine == "decomposition":
            self._expect_status(
                "the decomposition commits a state after the last fault",
                lambda job: self._count_events("committed decomposition states") > state_count,
            )

    def _check_tree_is_kept(self, before: JsonObject, restart_count: int) -> None:
        def is_watch_over() -> bool:
            has_restarted = self._count_events("tree restarts") > restart_count
            job = self._workload.send_request("status")
            seconds = job["elapsed_seconds"] - before["elapsed_seconds"]
            if has_restarted and seconds < WATCH_SECONDS:
                count = before["open_node_count"]
                description = f"{count} open nodes stay; the tree restarted after {seconds:.1f} s"
                self._recorder.record_check("progress", description, False)
            return has_restarted or seconds >= WATCH_SECONDS or job["status"] != "running"

        self._workload.expect("progress", "the job runs after the last fault", is_watch_over)
