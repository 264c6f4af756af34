"""docs/internals/groups.md: a lender takes over from a borrower that is cut off from the leader."""

import contextlib
import socket
from pathlib import Path

from support.base import find_free_ports, wait_until
from support.cluster import Cluster
from support.proxies import DelayProxy
from support.rail_jobs import list_searching_workers, start_lending_job, wait_for_borrower


def list_tcp_ports(process):
    """Returns the local ports of the connections of `process`."""
    targets = set()
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            targets.add(str(path.readlink()))
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    return {int(row[1].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in targets}


class ProcessFilter(DelayProxy):
    """Closes the connections of one process."""

    def __init__(self, *ports):
        self.blocked_process, self.clients = None, {}
        super().__init__(*ports)

    def handle_connection(self, client):
        with contextlib.suppress(OSError):
            port = client.getpeername()[1]
            self.clients[port] = client
            if not (self.blocked_process and port in list_tcp_ports(self.blocked_process)):
                return super().handle_connection(client)
        client.close()

    def block_process(self, process):
        self.blocked_process = process
        for port in list_tcp_ports(process) & self.clients.copy().keys():
            with contextlib.suppress(OSError):
                self.clients[port].shutdown(socket.SHUT_RDWR)


def test_lenders_wait_for_borrower_without_leader(directory):
    with Cluster(directory, replica_count=1) as cluster:
        (cluster.listen_ports[1],) = find_free_ports(1)
        proxy = ProcessFilter(cluster.ports[1], cluster.listen_ports[1])
        cluster.bootstrap_cluster()
        workers = cluster.start_workers(3)
        borrower = start_lending_job(cluster, workers)
        workers.remove(borrower)

        def has_new_borrower():
            proxy.block_process(borrower)
            return list_searching_workers(workers)

        assert wait_until(has_new_borrower, 90, interval_seconds=0.5)
        wait_for_borrower(workers)
