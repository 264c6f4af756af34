"""The links to the followers carry 60 kB/s. A blob of 1.1 MiB needs 20 s, and never commits.

With --control they carry 90 kB/s, at which a chunk of 1 MiB takes less than 15 s.
"""

from support.base import describe_result, find_free_ports, require
from support.cluster import Cluster
from support.proxies import DelayProxy

BYTES_PER_SECOND, CONTROL_BYTES_PER_SECOND = 60_000, 90_000
COLUMN_COUNT = 28_000
TIMEOUT_SECONDS = 90


def test_slow_link_never_replicates_blob(directory, is_control):
    terms = "".join(f" + duty_{index}_x\n" for index in range(COLUMN_COUNT))
    model = f"Minimize\n cost:\n{terms}Subject To\n cover: duty_0_x >= 1\nEnd\n"
    rate = CONTROL_BYTES_PER_SECOND if is_control else BYTES_PER_SECOND
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        proxies = {}
        for replica_id, port in zip(cluster.replica_ids, find_free_ports(3), strict=True):
            cluster.listen_ports[replica_id] = port
            proxies[replica_id] = DelayProxy(cluster.ports[replica_id], port)
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        leader_id = cluster.api.find_leader()
        for replica_id in set(proxies) - {leader_id}:
            proxies[replica_id].bytes_per_second = rate
        status, reply = cluster.api.post_job(leader_id, model, {}, timeout_seconds=TIMEOUT_SECONDS)
        paths = cluster.get_data_directory(leader_id).glob("blob-*")
        transfer_seconds = max(path.stat().st_size for path in paths) / rate
        require(transfer_seconds < TIMEOUT_SECONDS / 4, f"the copy takes {transfer_seconds} s")
        replicas = cluster.api.request_json(leader_id, "GET", "/v1/cluster")[1]["replicas"]
    assert status == 200, describe_result(
        f"a job after about {transfer_seconds:.0f} s",
        f"{reply} after {TIMEOUT_SECONDS} s, with the replicas {replicas}",
    )
