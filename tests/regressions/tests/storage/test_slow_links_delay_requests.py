"""With a round trip of 1 s between all replicas, requests take over 10 s, a follower refuses each
one, and `bootstrap` fails.

With --control, the round trip is 0.1 s.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from support.base import describe_result, find_free_ports, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.models import SMALL_MODEL
from support.proxies import DelayProxy

ROUND_TRIP_SECONDS, CONTROL_ROUND_TRIP_SECONDS = 1.0, 0.1
REPLY_TIMEOUT_SECONDS, WRITE_COUNT = 10, 16


def start_behind_proxies(cluster):
    """Returns the proxies between the replicas. Clients bypass them."""
    text, proxies = cluster.config_path.read_text(), []
    for replica_id, port in zip(cluster.replica_ids, find_free_ports(3), strict=True):
        proxies.append(DelayProxy(cluster.ports[replica_id], port))
        text = text.replace(cluster.get_address(replica_id), f"127.0.0.1:{port}")
        cluster.ports[replica_id] = port
        cluster.start_coordinator(replica_id, "--listen", cluster.get_address(replica_id))
    cluster.config_path = cluster.config_path.with_name("client.toml")
    cluster.config_path.write_text(text)
    return proxies


def delay_links(proxies, is_control):
    for proxy in proxies:
        proxy.delay_seconds = (CONTROL_ROUND_TRIP_SECONDS if is_control else ROUND_TRIP_SECONDS) / 2


def test_slow_links_delay_requests(directory, is_control):
    (directory / "model.lp").write_text(SMALL_MODEL)
    with Cluster(directory) as cluster:
        proxies = start_behind_proxies(cluster)
        require_success(cluster.run_command("bootstrap"))
        first_term = cluster.wait_until_healthy()["term"]
        cluster.submit_job(directory / "model.lp")
        delay_links(proxies, is_control)

        def find_final_leader():
            """A leader whose links become slow hands over once."""
            status = cluster.try_command("status")
            return (is_control or status.get("term", 0) > first_term) and status.get("leader_id")

        leader_id = wait_until(find_final_leader, 90, "a leader")

        def update_job(replica_id):
            start, headers = time.monotonic(), {"Content-Type": "application/json"}
            body = json.dumps({"gap": 0.1})
            status, _ = cluster.api.send_request(replica_id, "PATCH", "/v1/jobs/1", body, headers)
            return status, time.monotonic() - start

        with ThreadPoolExecutor(WRITE_COUNT) as executor:
            replies = list(executor.map(update_job, [leader_id] * WRITE_COUNT))
        assert max(seconds for _, seconds in replies) < REPLY_TIMEOUT_SECONDS, replies
        assert {status for status, _ in replies} <= {200, 503, 504}, replies

        follower_id = leader_id % 3 + 1
        assert wait_until(lambda: update_job(follower_id)[0] == 200, 30), describe_result(
            "a follower forwards a write", update_job(follower_id)
        )


def test_bootstrap_fails_over_slow_links(directory, is_control):
    with Cluster(directory) as cluster:
        delay_links(start_behind_proxies(cluster), is_control)
        result = cluster.try_command("bootstrap", timeout_seconds=150)
        assert result["exit_code"] == 0, result
