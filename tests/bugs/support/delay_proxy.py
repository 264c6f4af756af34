"""A TCP proxy with a variable delay."""

import contextlib
import queue
import socket
import threading
import time


class DelayProxy:
    """Forwards one loopback port to another. Each chunk is delayed by the current
    `delay_seconds` in each direction."""

    def __init__(self, port, target_port):
        self.delay_seconds, self.target_port = 0.0, target_port
        self.listener = socket.create_server(("127.0.0.1", port), backlog=128)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, target in ((client, server), (server, client)):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.Queue(1024)
                for copy, stream in ((self.receive_chunks, source), (self.send_chunks, target)):
                    threading.Thread(target=copy, args=(stream, chunks), daemon=True).start()

    def receive_chunks(self, source, chunks):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.delay_seconds, chunk))
        chunks.put((time.monotonic() + self.delay_seconds, b""))

    @staticmethod
    def send_chunks(target, chunks):
        with contextlib.suppress(OSError):
            while True:
                due_time, chunk = chunks.get()
                time.sleep(max(0.0, due_time - time.monotonic()))
                if not chunk:
                    break
                target.sendall(chunk)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
