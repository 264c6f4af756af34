"""A cluster of real processes on loopback, whose nodes talk through the proxies of `network`."""

import os
import resource
import shutil
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

from .client import CommandClient, HttpClient, read_credentials
from .history import Recorder
from .log_events import LOG_FILTER
from .network import Network

EXIT_TIMEOUT_SECONDS = 60.0


def find_memory_option(binary: Path) -> str:
    """Returns the memory limit that refuses no job. In earlier releases it is `--memory-limit`."""
    command = [str(binary), "worker", "--default-memory-limit", "1MiB", "--help"]
    is_known = subprocess.run(command, capture_output=True).returncode == 0
    return "--default-memory-limit" if is_known else "--memory-limit"


class Node:
    """One process that can be restarted. `address` is where clients reach a replica."""

    def __init__(self, name: str, directory: Path, recorder: Recorder) -> None:
        self.name = name
        self.data_directory = directory / name
        self.log_path = directory / f"{name}.log"
        self.command: list[str] = []
        self.environment = {"SHUNTER_LOG": LOG_FILTER}
        self.replica_id = 0
        #: Faults may pause such a node and cut it off, but never end its process.
        self.is_long_lived = False
        self.address = ""
        self.advertised_address = ""
        self.process: subprocess.Popen[bytes] | None = None
        self._recorder = recorder

    def start(self) -> None:
        assert self.process is None, f"{self.name} is already running"
        # The process inherits Python's ignored SIGXFSZ, so that `limit_file_size` fails its writes.
        # Its log goes through a pipe, which that limit does not affect.
        self.process = subprocess.Popen(
            self.command,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env={**self.environment, **os.environ},
            restore_signals=False,
        )
        threading.Thread(target=self._copy_log, args=[self.process.stdout], daemon=True).start()

    def _copy_log(self, stream: IO[bytes]) -> None:
        with stream, self.log_path.open("ab", buffering=0) as log:
            for line in stream:
                log.write(line)
                if b"panicked at" in line:
                    self._recorder.record_check("no_crash", f"{self.name}: {line!r}", False)

    def has_exited(self) -> bool:
        return self.process is None or self.process.poll() is not None

    def kill(self, may_have_exited: bool = False) -> None:
        if self.process is None:
            return
        if self.has_exited() and not may_have_exited:
            description = f"{self.name} exited by itself with code {self.process.returncode}"
            self._recorder.record_check("no_crash", description, False)
        self.process.kill()
        self.process.wait()
        self.process = None

    def terminate(self) -> None:
        """Sends SIGTERM. A process that has only just started may not handle the signal yet."""
        assert self.process
        self.process.terminate()
        try:
            exit_code = self.process.wait(EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            exit_code = None
        description = f"{self.name} leaves on SIGTERM (exit code {exit_code})"
        self._recorder.record_check("no_crash", description, exit_code in (0, -signal.SIGTERM))
        self.kill(may_have_exited=True)

    @contextmanager
    def pause(self) -> Iterator[None]:
        process = self.process
        assert process
        with self._recorder.record_interval("paused", [self.address] if self.address else []):
            process.send_signal(signal.SIGSTOP)
            if process.poll() is None:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            try:
                yield
            finally:
                process.send_signal(signal.SIGCONT)

    def limit_file_size(self, byte_count: int) -> None:
        """Fails every write beyond `byte_count` bytes of a file, as a full disk does."""
        assert self.process
        resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (byte_count, byte_count))

    def empty_disk(self) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)


class LocalCluster:
    def __init__(self, binary: Path, directory: Path, recorder: Recorder) -> None:
        self.binary = binary
        self.directory = directory
        self.cluster_file = directory / "cluster.toml"
        self.commands = CommandClient(binary, self.cluster_file)
        #: The voters. `nodes` also holds workers, removed replicas and replicas not yet added.
        self.replicas: list[Node] = []
        self.workers: list[Node] = []
        self.nodes: list[Node] = []
        #: Whether the second worker has memory for only few open nodes.
        self.has_small_worker = True
        self.network = Network(self._get_process_ids)
        self._recorder = recorder

    def start(self, replica_count: int, worker_thread_counts: list[int]) -> None:
        self.replicas = [self.create_replica() for _ in range(replica_count)]
        addresses = ",".join(replica.advertised_address for replica in self.replicas)
        command = ["init", "--coordinators", addresses, "--output", str(self.directory)]
        subprocess.run([self.binary, *command], check=True, capture_output=True)
        self.credentials = read_credentials(self.directory / "credentials")
        for thread_count in worker_thread_counts:
            self.create_worker(thread_count)
        for node in self.nodes:
            node.start()

    def create_worker(self, thread_count: int) -> Node:
        worker = self._create_node(f"worker-{len(self.workers) + 1}", "worker", "--cache-dir")
        worker.command += ["--threads", str(thread_count)]
        address, advertised_address = self.network.add_proxy(worker.name)
        worker.command += ["--listen", address, "--advertise", advertised_address]
        self.workers.append(worker)
        if self.has_small_worker and len(self.workers) == 2:
            # Room for few open nodes makes this worker search depth-first.
            worker.command += [find_memory_option(self.binary), "1MiB"]
        return worker

    def create_replica(self) -> Node:
        replica_id = 1 + sum(1 for node in self.nodes if node.replica_id)
        replica = self._create_node(f"replica-{replica_id}", "coordinator", "--data-dir")
        replica.replica_id = replica_id
        replica.address, replica.advertised_address = self.network.add_proxy(replica.name)
        replica.command += ["--id", str(replica_id), "--listen", replica.address]
        replica.command += ["--advertise", replica.advertised_address]
        return replica

    def create_clone(self, replica: Node) -> Node:
        """Returns a node with the id and the advertised address of `replica`, on another port."""
        clone = self._create_node(f"clone-{len(self.nodes)}", "coordinator", "--data-dir")
        clone.address = self.network.add_proxy(clone.name)[0]
        clone.command += ["--id", str(replica.replica_id), "--listen", clone.address]
        clone.command += ["--advertise", replica.advertised_address]
        return clone

    def _create_node(self, name: str, role: str, directory_option: str) -> Node:
        node = Node(name, self.directory, self._recorder)
        node.command = [str(self.binary), role, "--cluster", str(self.cluster_file)]
        node.command += [directory_option, str(node.data_directory)]
        self.nodes.append(node)
        return node

    def _get_process_ids(self) -> dict[str, int]:
        return {node.name: process.pid for node in self.nodes if (process := node.process)}

    def probe(self, replica: Node, kind: str) -> bool:
        """Returns whether `replica` confirms `health`, `ready` or `leader`."""
        client = HttpClient(self.credentials, timeout=5.0)
        try:
            return client.send(replica.address, kind).outcome == "ok"
        finally:
            client.close()

    def find_leader(self) -> Node | None:
        return next((replica for replica in self.replicas if self.probe(replica, "leader")), None)

    def close(self) -> None:
        for node in self.nodes:
            node.kill()
        self.network.close()
