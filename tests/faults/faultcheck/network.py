"""A TCP proxy in front of each node, which cuts and delays links without root privileges.

Nodes reach another node only through its proxy, and the proxy asks the kernel which process opened
each connection. Clients use the replicas' own ports, so they can still reach a cut-off replica.
"""

import asyncio
import contextlib
import os
import socket
import struct
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

LOOPBACK = "127.0.0.1"
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
#: The offset of `idiag_inode` in a reply: a 16-byte netlink header, then `struct inet_diag_msg`.
INODE_OFFSET = 16 + 68

#: The names of a sending and a receiving node.
Link = tuple[str, str]


def list_links(senders: Iterable[str], receivers: Iterable[str]) -> set[Link]:
    receivers = list(receivers)
    return {(sender, receiver) for sender in senders for receiver in receivers}


def list_two_way_links(first_side: list[str], second_side: list[str]) -> set[Link]:
    return list_links(first_side, second_side) | list_links(second_side, first_side)


def find_socket_inode(local_port: int, remote_port: int) -> int | None:
    """Looks up one loopback TCP socket; see sock_diag(7)."""
    address = socket.inet_aton(LOOPBACK).ljust(16, b"\0")
    request = struct.pack("=BBBBI", socket.AF_INET, socket.IPPROTO_TCP, 0, 0, 0xFFFFFFFF)
    request += struct.pack("!HH", local_port, remote_port) + address + address
    request += struct.pack("=III", 0, 0xFFFFFFFF, 0xFFFFFFFF)
    header = struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        reply = netlink.recv(4096)
    if struct.unpack_from("=H", reply, 4)[0] != SOCK_DIAG_BY_FAMILY:
        return None
    return int(struct.unpack_from("=I", reply, INODE_OFFSET)[0]) or None


def list_open_files(process_id: int) -> Iterator[str]:
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{process_id}/fd"):
            with contextlib.suppress(OSError):
                yield os.readlink(f"/proc/{process_id}/fd/{descriptor}")


@dataclass(eq=False)
class Rule:
    """What happens on `links`.

    `hold`: bytes from sender to receiver wait until the rule ends, and then arrive late.
    `reset`: connections that the sender opens to the receiver are closed; the reverse ones work.
    `drop`: connections that carry bytes on the link stay silent for good, also after the rule ends.
    `delay`: each read waits `delay_seconds`.
    """

    action: str
    links: set[Link]
    delay_seconds: float = 0.0


class Network:
    def __init__(self, get_process_ids: Callable[[], dict[str, int]]) -> None:
        self._get_process_ids = get_process_ids
        self._rules: list[Rule] = []
        self._reservations: list[socket.socket] = []
        self._servers: list[asyncio.Server] = []
        self._tasks: set[asyncio.Task[None]] = set()
        #: Reads the open files of the nodes. With many nodes, that would stall the loop's links.
        self._executor = ThreadPoolExecutor(1)
        #: The node of each open file at the last reading, which serves all waiting connections.
        self._file_owners: dict[str, str] = {}
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def add_proxy(self, name: str) -> tuple[str, str]:
        """Returns the address that the node `name` binds, and the address of its proxy."""
        # A bound socket that does not listen keeps the port ours while the node is down.
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((LOOPBACK, 0))
        self._reservations.append(reservation)
        port = reservation.getsockname()[1]
        start = asyncio.start_server(partial(self._accept, name, port), LOOPBACK, 0)
        server = asyncio.run_coroutine_threadsafe(start, self._loop).result()
        self._servers.append(server)
        return f"{LOOPBACK}:{port}", f"{LOOPBACK}:{server.sockets[0].getsockname()[1]}"

    @contextlib.contextmanager
    def apply_rule(self, rule: Rule) -> Iterator[None]:
        self._rules.append(rule)
        # A write that the loop has already decided on completes before the caller continues.
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0), self._loop).result()
        try:
            yield
        finally:
            self._rules.remove(rule)

    def close(self) -> None:
        async def cancel_tasks() -> None:
            for server in self._servers:
                server.close()
            while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)

        asyncio.run_coroutine_threadsafe(cancel_tasks(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._executor.shutdown(cancel_futures=True)
        self._loop.close()
        for reservation in self._reservations:
            reservation.close()

    def _find_rule(self, action: str, link: Link) -> Rule | None:
        for rule in tuple(self._rules):
            if rule.action == action and link in rule.links:
                return rule
        return None

    def _identify_peer(self, writer: asyncio.StreamWriter) -> str | None:
        """Returns the node that opened the connection, `client`, or None if it has closed again."""
        peer_address = writer.get_extra_info("peername")
        if peer_address is None:
            return None
        ports = peer_address[1], writer.get_extra_info("sockname")[1]
        inode = find_socket_inode(*ports)
        if inode is None:
            return None
        file_name = f"socket:[{inode}]"
        if file_name not in self._file_owners:
            self._file_owners = {
                open_file: name
                for name, process_id in self._get_process_ids().items()
                for open_file in list_open_files(process_id)
            }
        return self._file_owners.get(file_name) or ("client" if find_socket_inode(*ports) else None)

    def _accept(
        self, name: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        task = asyncio.create_task(self._serve(name, port, reader, writer))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)

    async def _serve(
        self, name: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            stack.callback(writer.close)
            peer = await self._loop.run_in_executor(self._executor, self._identify_peer, writer)
            if peer is None or self._find_rule("reset", (peer, name)):
                return
            node_reader, node_writer = await asyncio.open_connection(LOOPBACK, port)
            stack.callback(node_writer.close)
            opening_link = (peer, name)
            await asyncio.gather(
                self._forward(opening_link, (peer, name), reader, node_writer),
                self._forward(opening_link, (name, peer), node_reader, writer),
            )

    async def _forward(
        self,
        opening_link: Link,
        link: Link,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        """Copies one direction. The end of the stream is subject to the rules as well."""
        is_dropped = False
        while True:
            try:
                data = await reader.read(1 << 18)
            except OSError:
                data = b""
            if rule := self._find_rule("delay", link):
                await asyncio.sleep(rule.delay_seconds)
            while self._find_rule("hold", link):
                await asyncio.sleep(0.02)
            is_dropped = is_dropped or self._find_rule("drop", link) is not None
            if is_dropped:
                if data:
                    continue
                return
            if not data or writer.is_closing() or self._find_rule("reset", opening_link):
                writer.close()
                return
            writer.write(data)
            with contextlib.suppress(OSError):
                await writer.drain()
