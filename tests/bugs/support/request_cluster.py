"""A bootstrapped cluster, and a proxy that loses or delays one request."""

import contextlib
import http.client
import json
import select
import socket
import ssl
import subprocess
import threading
from pathlib import Path

from support.base import (
    SetupError,
    find_free_ports,
    get_binary,
    wait_until,
)


class Cluster:
    def __init__(self, directory, replica_count=3):
        self.binary, self.directory, self.processes = get_binary(), Path(directory), []
        self.ports, self.replicas = find_free_ports(replica_count), {}
        self.cluster_file = self.directory / "config/cluster.toml"

    def start_replicas(self):
        addresses = ",".join(f"127.0.0.1:{port}" for port in self.ports)
        subprocess.run(
            [
                self.binary,
                "init",
                "--coordinators",
                addresses,
                "--output",
                self.cluster_file.parent,
            ],
            check=True,
            capture_output=True,
        )
        self.token = (self.directory / "config/credentials/api.token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=self.directory / "config/credentials/ca.pem")
        for index in range(len(self.ports)):
            self.start_replica(index)
        self.require_command("bootstrap")

    def start_process(self, name, *arguments, cluster_file=None):
        with open(self.directory / f"{name}.log", "ab") as log:
            command = [
                self.binary,
                *map(str, arguments),
                "--cluster",
                cluster_file or self.cluster_file,
            ]
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log))
        return self.processes[-1]

    def start_replica(self, index):
        self.replicas[index] = self.start_process(
            f"replica{index + 1}",
            "coordinator",
            "--id",
            index + 1,
            "--data-dir",
            self.directory / f"replica{index + 1}",
        )

    def start_worker(self, thread_count=1):
        name = f"worker{len(self.processes)}"
        return self.start_process(
            name,
            "worker",
            "--threads",
            thread_count,
            "--name",
            name,
            "--cache-dir",
            self.directory / "cache",
        )

    def start_workers(self, count, thread_count=1):
        """Starts the workers in order, each after the previous one has joined."""
        workers = []
        for _ in range(count):
            joined_count = self.get_json("/v1/cluster")["worker_count"]
            workers.append(self.start_worker(thread_count))
            wait_until(
                lambda: self.get_json("/v1/cluster")["worker_count"] > joined_count,
                30,
                "a worker to join",
                0.02,
            )
        return workers

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()

    def write_file(self, name, text):
        (self.directory / name).write_text(text)
        return self.directory / name

    def run_command(self, *arguments, timeout_seconds=90, cluster_file=None):
        """Returns the exit code and the JSON output of a cluster command."""
        command = [
            self.binary,
            *map(str, arguments),
            "--json",
            "--quiet",
            "--cluster",
            cluster_file or self.cluster_file,
        ]
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds)
        return result.returncode, json.loads(result.stdout)

    def require_command(self, *arguments):
        exit_code, output = self.run_command(*arguments)
        if exit_code != 0:
            raise SetupError(f"{arguments[0]} exited with {exit_code}: {output}")
        return output

    def send_request(self, index, method, path, body=None, headers=None, timeout_seconds=15):
        connection = http.client.HTTPSConnection(
            "127.0.0.1", self.ports[index], context=self.tls, timeout=timeout_seconds
        )
        try:
            connection.request(
                method, path, body, {"Authorization": f"Bearer {self.token}", **(headers or {})}
            )
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else text
        finally:
            connection.close()

    def get_json(self, path):
        def try_replicas():
            for index, _process in self.replicas.items():
                try:
                    code, reply = self.send_request(index, "GET", path, timeout_seconds=3)
                except OSError:
                    continue
                if code == 200:
                    return reply

        return wait_until(try_replicas, 30, f"a reply to GET {path}", 0.02)

    def get_status(self, job_id):
        return self.get_json(f"/v1/jobs/{job_id}")

    def wait_for_status(self, job_id, is_expected, description, timeout_seconds=30):
        return wait_until(
            lambda: is_expected(status := self.get_status(job_id)) and status,
            timeout_seconds,
            description,
            0.02,
        )

    def find_leader(self):
        return self.get_json("/v1/cluster")["leader_id"] - 1


class RequestProxy:
    """A TCP proxy between a client and one replica, with a fault at the first large request.

    The fault is `on_request(forward, disconnect)`. `forward()` passes the request on, and `disconnect()` closes
    the client's side early. The reply never reaches the client, and both sides are closed afterwards. Probes of the leader are smaller, and pass.
    """

    LARGE_REQUEST_BYTES = 4096

    def __init__(self, cluster, replica_index, on_request):
        self.listener, self.target_port = (
            socket.create_server(("127.0.0.1", 0)),
            cluster.ports[replica_index],
        )
        self.on_request, self.has_fired = on_request, False
        address, proxy_address = (
            f"127.0.0.1:{port}" for port in (self.target_port, self.listener.getsockname()[1])
        )
        self.cluster_file = cluster.write_file(
            "config/proxied.toml", cluster.cluster_file.read_text().replace(address, proxy_address)
        )
        # The other replicas would name the leader's own address, so the client gets only the proxy at first.
        header, *replicas = self.cluster_file.read_text().split("[[replicas]]")
        self.cluster_file.write_text(header + "[[replicas]]" + replicas[replica_index])
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(
                target=self.relay_connection, args=(self.listener.accept()[0],), daemon=True
            ).start()

    def relay_connection(self, client):
        with (
            contextlib.suppress(OSError),
            client,
            socket.create_connection(("127.0.0.1", self.target_port)) as server,
        ):
            while True:
                for source in select.select([client, server], [], [])[0]:
                    if not (data := source.recv(1 << 20)):
                        return
                    if (
                        source is client
                        and len(data) >= self.LARGE_REQUEST_BYTES
                        and not self.has_fired
                    ):
                        self.has_fired = True
                        while select.select([client], [], [], 0.05)[0] and (
                            rest := client.recv(1 << 20)
                        ):
                            data += rest
                        return self.on_request(lambda: server.sendall(data), client.close)
                    (server if source is client else client).sendall(data)
