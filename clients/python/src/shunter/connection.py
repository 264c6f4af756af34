"""A connection to one replica, which another thread can watch and abort."""

import contextlib
import http.client
import math
import socket
import ssl
import time
from typing import Any

CHUNK_BYTES = 64 << 10


class ReplicaConnection(http.client.HTTPSConnection):
    """`progress_time` is when the socket last took a whole chunk of a large body."""

    auto_open = 0

    def __init__(self, address: str, connect_timeout: float, tls: ssl.SSLContext) -> None:
        super().__init__(address, timeout=connect_timeout, context=tls)
        self.address = address
        self.progress_time = -math.inf

    def send(self, data: Any) -> None:
        view = memoryview(data)
        for start in range(0, len(view), CHUNK_BYTES):
            super().send(chunk := view[start : start + CHUNK_BYTES])
            if len(chunk) == CHUNK_BYTES:
                self.progress_time = time.monotonic()

    def abort(self) -> None:
        """Make the calls of all threads fail."""
        if open_socket := self.sock:
            with contextlib.suppress(OSError):
                # `SSLSocket.shutdown` would first turn off TLS for a thread that is sending.
                socket.socket.shutdown(open_socket, socket.SHUT_RDWR)
