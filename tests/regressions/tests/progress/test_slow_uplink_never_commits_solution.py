"""A worker reconnects for ever if one message takes longer than the connection timeout of 4.2 s.

Its uplink has 4 Mbit/s, and the solution has 400,000 fractional values (3.6 MB).
With --control, the link has 20 Mbit/s.
"""

from support.base import IS_CONTROL, find_free_ports, wait_until
from support.cluster import Cluster
from support.proxies import TcpProxy, copy_stream, start_thread

BYTES_PER_SECOND = 2_500_000 if IS_CONTROL else 500_000
COLUMN_COUNT = 400_000
MAX_LOSS_COUNT = 5


class UplinkProxy(TcpProxy):
    def relay_connection(self, client, server):
        start_thread(copy_stream, client, server, BYTES_PER_SECOND)
        copy_stream(server, client)


def test_slow_uplink_never_commits_solution(directory):
    terms = "".join(f" + flow_{index}\n" for index in range(COLUMN_COUNT))
    bounds = "".join(f" flow_{index} >= 0.1\n" for index in range(COLUMN_COUNT))
    model = f"Minimize\n cost:\n{terms}Subject To\n cover: flow_0 >= 1\nBounds\n{bounds}End\n"
    with Cluster(directory, 1, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        [port] = find_free_ports(1)
        cluster.listen_ports[1] = port
        UplinkProxy(cluster.ports[1], port)
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        job_id = cluster.api.submit_job(1, "flows", model)
        cluster.start_worker("a", "--name", "a")

        def get_objective():
            return (cluster.api.get_job(1, job_id) or {}).get("objective")

        def count_losses():
            return (cluster.get_log_path("a")).read_text().count("lost the leader")

        wait_until(lambda: get_objective() or count_losses() >= MAX_LOSS_COUNT, 900, "an end", 0.5)
        assert count_losses() < MAX_LOSS_COUNT, "expected a solution; the worker keeps reconnecting"
