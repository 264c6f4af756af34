"""Addresses, shutdown and owners of loopback sockets."""

import contextlib
import os
import socket
import struct
from pathlib import Path

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, ALL_BITS = 4, 20, 1, 0xFFFFFFFF
# The offset of `idiag_inode` in the reply, after the netlink header.
INODE_OFFSET = 84


def find_peer_inode(connection):
    """Returns the inode of the other end of a loopback connection, or None if that end is closed.

    Reading /proc/net/tcp instead takes longer than the replicas' retry interval on a busy machine.
    """
    with (
        contextlib.suppress(OSError),
        socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink,
    ):
        ports = struct.pack("!HH", connection.getpeername()[1], connection.getsockname()[1])
        request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, ALL_BITS) + ports
        request += 2 * socket.inet_aton("127.0.0.1").ljust(16, b"\0")
        request += struct.pack("=III", 0, ALL_BITS, ALL_BITS)
        header = struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
        netlink.send(header + request)
        reply = netlink.recv(4096)
        if struct.unpack_from("=H", reply, 4)[0] == SOCK_DIAG_BY_FAMILY:
            return struct.unpack_from("=I", reply, INODE_OFFSET)[0]
    return None


def find_peer_name(connection, processes):
    """Returns the key in `processes` of the owner of the other end of `connection`, or None."""
    link_target = f"socket:[{find_peer_inode(connection)}]"
    for name, process in list(processes.items()):
        with contextlib.suppress(OSError):
            for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if os.readlink(descriptor) == link_target:
                        return name
    return None


def split_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def close_sockets(*sockets):
    for item in sockets:
        with contextlib.suppress(OSError):
            item.shutdown(socket.SHUT_RDWR)
