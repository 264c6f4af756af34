"""Commands, a `shunter up` cluster, and a proxy that drops one reply, for client tests."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading

from support.base import (
    SetupError,
    get_binary,
    wait_until,
)


def run_shunter(*arguments, timeout_seconds=60):
    """Run a command with --json, and return the object that it prints."""
    command = [get_binary(), "--json", "--quiet", *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds)
    if not process.stdout:
        raise SetupError(f"{command} exited with {process.returncode}: {process.stderr}")
    return json.loads(process.stdout)


@contextlib.contextmanager
def run_cluster(directory, replica_count=1, worker_count=1):
    """Run `shunter up`, and yield the path of its cluster.toml."""
    data_directory = directory / "cluster"
    command = [get_binary(), "up", "--data-dir", str(data_directory)]
    command += ["--replicas", str(replica_count), "--workers", str(worker_count), "--threads", "1"]
    process = subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True
    )
    processes_file = data_directory / "processes.json"
    try:
        wait_until(processes_file.exists, 30, "processes.json")
        yield data_directory / "cluster.toml"
    finally:
        process.terminate()
        try:
            process.wait(20)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()


class Proxy:
    """A TCP proxy between clients and the only replica of `cluster_file`.

    The attribute `cluster_file` is a copy with the proxy's address. After `arm(mode, byte_count)`,
    one reply is dropped: the next job status on a connection that has sent over `byte_count` bytes,
    once `is_due()` is true.
    In the mode "close", the connection is closed once `on_reply` has returned. In the mode
    "silence", it stays open. All other connections are forwarded unchanged.
    """

    # Session tickets and the replies to leader probes are shorter.
    MIN_STATUS_BYTES = 900

    def __init__(self, cluster_file, directory):
        text = cluster_file.read_text()
        host, port = re.search(r'address = "(.*):(\d+)"', text).groups()
        self._target = (host, int(port))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._lock, self._fault = threading.Lock(), None
        self.has_dropped_reply = False
        self.cluster_file = directory / "proxied" / "cluster.toml"
        shutil.copytree(cluster_file.parent / "credentials", directory / "proxied" / "credentials")
        proxy_port = self._listener.getsockname()[1]
        self.cluster_file.write_text(text.replace(f':{port}"', f':{proxy_port}"'))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def arm(self, mode, byte_count=0, on_reply=lambda: None, is_due=lambda: True):
        self.has_dropped_reply = False
        self._fault = (mode, byte_count, on_reply, is_due)

    def _accept_connections(self):
        while True:
            client, _ = self._listener.accept()
            try:
                server = socket.create_connection(self._target)
            except OSError:
                client.close()
                continue
            state = {"byte_count": 0, "has_server_hello": False, "is_established": False}
            for forward in (self._forward_requests, self._forward_replies):
                threading.Thread(target=forward, args=(client, server, state), daemon=True).start()

    def _forward_requests(self, client, server, state):
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                state["byte_count"] += len(data)
                state["is_established"] = state["has_server_hello"]
                server.sendall(data)
        close_sockets(client, server)

    def _take_fault(self, data, state):
        is_status = state["is_established"] and len(data) > self.MIN_STATUS_BYTES
        with self._lock:
            fault = self._fault
            if is_status and fault and state["byte_count"] > fault[1] and fault[3]():
                self._fault = None
                return fault
        return None

    def _forward_replies(self, client, server, state):
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                state["has_server_hello"] = True
                if fault := self._take_fault(data, state):
                    mode, _, on_reply, _ = fault
                    self.has_dropped_reply = True
                    on_reply()
                    if mode == "silence":
                        return
                    break
                client.sendall(data)
        close_sockets(client, server)


def close_sockets(*sockets):
    for item in sockets:
        with contextlib.suppress(OSError):
            item.shutdown(socket.SHUT_RDWR)
