"""400 clients for each of three replicas send one long poll each.

--control uses 250 for each replica, so that their sum is below the limit of one replica.
"""

import asyncio
import collections
import resource

import pytest

from support.base import describe_result
from support.cluster import Cluster
from support.sockets import split_address

POLL_TIMEOUT_SECONDS, CONNECT_SECONDS = 15, 4
CONNECTION_LIMIT = 1024
#: A replica ends a handshake after 10 s, which a starved client exceeds if it starts all at once.
MAX_HANDSHAKE_COUNT = 32


async def send_poll(cluster, replica_id, path, delay_seconds, handshake_permits):
    """Returns the HTTP status, or 0 without a reply."""
    await asyncio.sleep(delay_seconds)
    host, port = split_address(cluster.get_address(replica_id))
    try:
        async with handshake_permits:
            reader, writer = await asyncio.open_connection(
                host, port, ssl=cluster.api.get_tls_context()
            )
    except OSError:
        return 0
    headers = f"Host: {host}\r\nAuthorization: Bearer {cluster.api.get_token()}"
    writer.write(f"GET {path} HTTP/1.1\r\n{headers}\r\n\r\n".encode())
    try:
        return int((await asyncio.wait_for(reader.readline(), 50)).split()[1])
    except (OSError, IndexError, TimeoutError):
        return 0
    finally:
        writer.close()


@pytest.fixture
def cluster(directory):
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        yield cluster


def test_forwarded_polls_exhaust_leader_connections(cluster, is_control):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, 8192), hard_limit))
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    job_id = cluster.api.submit_job(1, "job")
    revision = cluster.api.get_job(1, job_id)["revision"]
    path = f"/v1/jobs/{job_id}?revision={revision}&timeout={POLL_TIMEOUT_SECONDS}"
    client_count = 3 * (250 if is_control else 400)

    async def send_polls():
        permits = asyncio.Semaphore(MAX_HANDSHAKE_COUNT)
        polls = (
            send_poll(cluster, index % 3 + 1, path, CONNECT_SECONDS * index / client_count, permits)
            for index in range(client_count)
        )
        return await asyncio.gather(*polls)

    statuses = dict(collections.Counter(asyncio.run(send_polls())))
    # A refusal that names the limit, such as 429, is a correct outcome. `no_quorum` is 503.
    is_kept = 503 not in statuses and 0 not in statuses
    assert is_kept, describe_result(
        "no poll ends with no_quorum (503)", f"HTTP statuses {statuses}"
    )


def test_leader_at_its_limit_answers_probes_and_followers(cluster):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, 8192), hard_limit))
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    job_id = cluster.api.submit_job(1, "job")
    leader_id = cluster.api.request_json(1, "GET", "/v1/cluster")[1]["leader_id"]
    path = f"/v1/jobs/{job_id}?revision={cluster.api.get_job(1, job_id)['revision']}"

    async def send_requests():
        writers, permits = [], asyncio.Semaphore(MAX_HANDSHAKE_COUNT)
        host, port = split_address(cluster.get_address(leader_id))
        head = f"GET {path} HTTP/1.1\r\nAuthorization: Bearer {cluster.api.get_token()}\r\n\r\n"
        for _ in range(CONNECTION_LIMIT):
            writers.append(
                (await asyncio.open_connection(host, port, ssl=cluster.api.get_tls_context()))[1]
            )
            writers[-1].write(head.encode())
        statuses = await asyncio.gather(
            send_poll(cluster, leader_id, "/v1/leader", 0, permits),
            send_poll(cluster, leader_id % 3 + 1, f"/v1/jobs/{job_id}", 0, permits),
        )
        for writer in writers:
            writer.transport.abort()
        return statuses

    assert asyncio.run(send_requests()) == [204, 200]
