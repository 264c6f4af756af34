"""TCP proxies between a client and one replica, which lose or delay one request or reply."""

import contextlib
import re
import select
import shutil
import threading

from support.proxies import TcpProxy, start_thread
from support.sockets import close_sockets


class RequestProxy(TcpProxy):
    """Calls `on_request(forward, disconnect)` at the first large request to one replica.

    `forward()` passes the request on, and `disconnect()` closes the client's side early. The reply
    never reaches the client, and both sides are closed afterwards. Leader probes are smaller, and pass.
    """

    LARGE_REQUEST_BYTES = 4096

    def __init__(self, cluster, replica_id, on_request):
        self.on_request, self.has_fired = on_request, False
        super().__init__(0, cluster.ports[replica_id])
        text = cluster.config_path.read_text()
        text = text.replace(cluster.get_address(replica_id), f"127.0.0.1:{self.port}")
        # The other replicas would name the leader's own address, so the file lists only the proxy.
        header, *replicas = text.split("[[replicas]]")
        self.cluster_file = cluster.write_file(
            "config/proxied.toml", f"{header}[[replicas]]{replicas[replica_id - 1]}"
        )

    def relay_connection(self, client, server):
        with contextlib.suppress(OSError), client, server:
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


class ReplyProxy(TcpProxy):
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
        self._lock, self._fault = threading.Lock(), None
        self.has_dropped_reply = False
        text = cluster_file.read_text()
        super().__init__(0, int(re.search(r'address = ".*:(\d+)"', text)[1]))
        self.cluster_file = directory / "proxied" / "cluster.toml"
        shutil.copytree(cluster_file.parent / "credentials", directory / "proxied" / "credentials")
        self.cluster_file.write_text(text.replace(f':{self.target_port}"', f':{self.port}"'))

    def arm(self, mode, byte_count=0, on_reply=lambda: None, is_due=lambda: True):
        self.has_dropped_reply = False
        self._fault = (mode, byte_count, on_reply, is_due)

    def relay_connection(self, client, server):
        state = {"byte_count": 0, "has_server_hello": False, "is_established": False}
        start_thread(self._forward_requests, client, server, state)
        self._forward_replies(client, server, state)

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
