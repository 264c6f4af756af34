"""The test cluster: coordinators and workers as separate processes on loopback ports."""

import itertools
import shutil
from pathlib import Path

from support.base import find_free_ports, wait_until
from support.commands import require_success, run_shunter
from support.http_api import HttpApi
from support.nodes import NodeGroup

SPARE_PORT_COUNT = 3


class Cluster(NodeGroup):
    """The name of a coordinator in `processes` is its replica id. All other names are strings.

    `replica_ids` are the initial members, and `ports` also has entries for replicas that are
    added later. A replica in `listen_ports` binds that port, so that a proxy can bind its address.
    """

    def __init__(
        self,
        directory,
        replica_count=3,
        binary=None,
        command_timeout_seconds=60,
        request_timeout_seconds=30,
    ):
        directory = Path(directory)
        directory.mkdir(parents=True, exist_ok=True)
        config_path = directory / "config/cluster.toml"
        super().__init__(directory, config_path, binary, command_timeout_seconds)
        self.replica_ids = list(range(1, replica_count + 1))
        self.ports = dict(enumerate(find_free_ports(replica_count + SPARE_PORT_COUNT), start=1))
        self.listen_ports = {}
        self.api = HttpApi(self, request_timeout_seconds)
        self._worker_names = (f"worker-{index}" for index in itertools.count(1))
        addresses = ",".join(map(self.get_address, self.replica_ids))
        arguments = ["init", "--coordinators", addresses, "--output", config_path.parent]
        require_success(run_shunter(*arguments, binary=self.binary))

    def get_address(self, replica_id):
        return f"127.0.0.1:{self.ports[replica_id]}"

    def get_listen_address(self, replica_id):
        port = self.listen_ports.get(replica_id)
        return f"127.0.0.1:{port}" if port else self.get_address(replica_id)

    def get_data_directory(self, replica_id):
        return self.directory / f"coordinator-{replica_id}"

    def get_coordinators(self):
        """Returns the processes by replica id, without those that `stop_node` has stopped."""
        return {name: node for name, node in self.processes.copy().items() if isinstance(name, int)}

    def list_workers(self):
        return [process for process in self.processes.values() if "worker" in process.args]

    def list_exited_replicas(self):
        return [index for index in self.replica_ids if self.processes[index].poll() is not None]

    def start_coordinator(self, replica_id, *arguments, **options):
        directory = self.get_data_directory(replica_id)
        arguments = ["coordinator", "--id", replica_id, "--data-dir", directory, *arguments]
        if replica_id in self.listen_ports:
            arguments += ["--listen", self.get_listen_address(replica_id)]
        return self.start_node(replica_id, *arguments, **options)

    def start_worker(self, name="worker", *arguments, thread_count=1, cache_name=None, **options):
        cache = self.directory / f"cache-{cache_name or name}"
        arguments = ["worker", "--threads", thread_count, "--cache-dir", cache, *arguments]
        return self.start_node(name, *arguments, **options)

    def start_new_worker(self, *arguments, **options):
        """Starts `worker-1`, `worker-2` and so on, each with an empty cache."""
        return self.start_worker(next(self._worker_names), *arguments, **options)

    def start_workers(self, count, thread_count=1):
        """Starts workers with distinct `--name` values and one cache, and waits for each to join."""

        def get_worker_count():
            return self.api.get_json("/v1/cluster")["worker_count"]

        workers, options = [], {"thread_count": thread_count, "cache_name": "shared"}
        for name in itertools.islice(self._worker_names, count):
            joined_count = get_worker_count()
            workers.append(self.start_worker(name, "--name", name, **options))
            wait_until(lambda: get_worker_count() > joined_count, 30, "a worker to join", 0.02)
        return workers

    def bootstrap_cluster(self):
        for replica_id in self.replica_ids:
            self.start_coordinator(replica_id)
        require_success(self.run_command("bootstrap"))
        return self.wait_until_healthy()

    def add_replica(self, replica_id):
        address = self.get_address(replica_id)
        self.start_coordinator(replica_id, "--advertise", address)
        self.api.wait_for_path("/healthz", [replica_id])
        require_success(
            self.run_command("replica", "add", "--id", replica_id, "--address", address)
        )

    def erase_disk(self, replica_id):
        shutil.rmtree(self.get_data_directory(replica_id))

    def force_recovery(self, replica_id):
        directory = self.get_data_directory(replica_id)
        require_success(run_shunter("recover", "--data-dir", directory, "--force"))

    def get_healthy_status(self, replica_ids=None):
        status = self.try_command("status")
        healthy_ids = {entry["id"] for entry in status.get("replicas", []) if entry["is_healthy"]}
        return status if healthy_ids >= set(replica_ids or self.replica_ids) else None

    def wait_until_healthy(self, replica_ids=None, timeout_seconds=30):
        return wait_until(
            lambda: self.get_healthy_status(replica_ids), timeout_seconds, "healthy replicas"
        )

    def write_file(self, name, text):
        (self.directory / name).write_text(text)
        return self.directory / name

    def submit_job(self, model_path, *arguments):
        return require_success(self.run_command("submit", model_path, *arguments))["job_id"]

    def solve_named_job(self, name, optimum):
        """Solves a one-variable model whose optimal objective is `optimum`."""
        path = self.directory / f"model-{optimum}.lp"
        path.write_text(f"Minimize\n obj: x\nSubject To\n c: x >= {optimum}\nGeneral\n x\nEnd\n")
        require_success(self.run_command("wait", self.submit_job(path, "--name", name)))

    def list_jobs(self):
        """Returns (job id, name, objective) of each job, or the error code."""
        result = self.try_command("jobs")
        jobs = [(job["job_id"], job["name"], job["objective"]) for job in result.get("jobs", [])]
        return result.get("error") or sorted(jobs)
