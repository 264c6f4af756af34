"""The links to the followers carry 60 kB/s. A blob of 1.1 MiB needs 20 s, and never commits.

With --control they carry 90 kB/s, at which a chunk of 1 MiB takes less than 15 s.
"""

import contextlib
import socket
import time

from support.base import describe_result, find_free_ports, require
from support.delay_proxy import DelayProxy
from support.http_cluster import Cluster, split_address

BYTES_PER_SECOND, CONTROL_BYTES_PER_SECOND = 60_000, 90_000
COLUMN_COUNT = 28_000
TIMEOUT_SECONDS = 90


class RateProxy(DelayProxy):
    """Limits each connection separately, so that heartbeats do not queue behind a blob."""

    bytes_per_second = float("inf")

    def send_chunks(self, target, chunks):
        with contextlib.suppress(OSError):
            while chunk := chunks.get()[1]:
                time.sleep(len(chunk) / self.bytes_per_second)
                target.sendall(chunk)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def test_slow_link_never_replicates_blob(directory, is_control):
    terms = "".join(f" + duty_{index}_x\n" for index in range(COLUMN_COUNT))
    model = f"Minimize\n cost:\n{terms}Subject To\n cover: duty_0_x >= 1\nEnd\n"
    rate = CONTROL_BYTES_PER_SECOND if is_control else BYTES_PER_SECOND
    with Cluster(directory, 3) as cluster:
        proxies = {}
        for replica_id, port in zip(cluster.initial_ids, find_free_ports(3), strict=True):
            cluster.listen_addresses[replica_id] = f"127.0.0.1:{port}"
            proxies[replica_id] = RateProxy(split_address(cluster.addresses[replica_id])[1], port)
        cluster.bootstrap_cluster()
        leader_id = cluster.find_leader()
        for replica_id in set(proxies) - {leader_id}:
            proxies[replica_id].bytes_per_second = rate
        status, reply = cluster.post_job(leader_id, model, {}, timeout_seconds=TIMEOUT_SECONDS)
        paths = cluster.get_data_directory(leader_id).glob("blob-*")
        transfer_seconds = max(path.stat().st_size for path in paths) / rate
        require(transfer_seconds < TIMEOUT_SECONDS / 4, f"the copy takes {transfer_seconds} s")
        replicas = cluster.send_request(leader_id, "GET", "/v1/cluster")[1]["replicas"]
    assert status == 200, describe_result(
        f"a job after about {transfer_seconds:.0f} s",
        f"{reply} after {TIMEOUT_SECONDS} s, with the replicas {replicas}",
    )
