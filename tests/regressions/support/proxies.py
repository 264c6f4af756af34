"""TCP proxies between loopback ports, which model slow links."""

import contextlib
import math
import queue
import socket
import threading
import time

from support.sockets import close_sockets


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def accept_connections(port, handle_connection, *arguments):
    """Calls `handle_connection(client, *arguments)` in a thread for each. Returns the bound port."""
    listener = socket.create_server(("127.0.0.1", port), backlog=128)

    def run_listener():
        while True:
            start_thread(handle_connection, listener.accept()[0], *arguments)

    start_thread(run_listener)
    return listener.getsockname()[1]


def copy_stream(source, target, bytes_per_second=None):
    with contextlib.suppress(OSError):
        while chunk := source.recv(1 << 16):
            if bytes_per_second:
                time.sleep(len(chunk) / bytes_per_second)
            target.sendall(chunk)
    close_sockets(source, target)


class TcpProxy:
    """Connects each client of `port` to `target_port`. A `port` of 0 selects a free one."""

    def __init__(self, port, target_port):
        self.target_port = target_port
        self.port = accept_connections(port, self.handle_connection)

    def handle_connection(self, client, *arguments):
        try:
            server = socket.create_connection(("127.0.0.1", self.target_port))
        except OSError:
            client.close()
        else:
            self.relay_connection(client, server, *arguments)

    def relay_connection(self, client, server):
        raise NotImplementedError


class DelayProxy(TcpProxy):
    """Delays each chunk by the current `delay_seconds` in each direction.

    `bytes_per_second` limits each connection separately, so that heartbeats do not queue behind a blob.
    """

    delay_seconds = 0.0
    bytes_per_second = math.inf

    def relay_connection(self, client, server, get_delay_seconds=None):
        get_delay_seconds = get_delay_seconds or (lambda: self.delay_seconds)
        for source, target in ((client, server), (server, client)):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks = queue.Queue(1024)
            start_thread(self.receive_chunks, source, chunks, get_delay_seconds)
            start_thread(self.send_chunks, target, chunks)

    @staticmethod
    def receive_chunks(source, chunks, get_delay_seconds):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                chunks.put((time.monotonic() + get_delay_seconds(), chunk))
        chunks.put((time.monotonic() + get_delay_seconds(), b""))

    def send_chunks(self, target, chunks):
        with contextlib.suppress(OSError):
            while True:
                due_time, chunk = chunks.get()
                transfer_seconds = len(chunk) / self.bytes_per_second
                time.sleep(max(0.0, due_time - time.monotonic()) + transfer_seconds)
                if not chunk:
                    break
                target.sendall(chunk)
        close_sockets(target)
