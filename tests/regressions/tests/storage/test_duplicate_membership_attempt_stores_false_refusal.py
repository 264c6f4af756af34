"""A second attempt of a removal, with the same request id, arrives while the first one commits.

With --control, the second attempt starts after the reply to the first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.base import describe_result, find_free_ports, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.proxies import DelayProxy

ROUND_TRIP_SECONDS = 0.2
ATTEMPT_INTERVAL_SECONDS = 0.05


def test_duplicate_membership_attempt_stores_false_refusal(directory, is_control):
    with Cluster(directory) as cluster, ThreadPoolExecutor() as executor:
        listen_ports = dict(zip(cluster.replica_ids, find_free_ports(3), strict=True))
        proxies = {
            index: DelayProxy(cluster.ports[index], port) for index, port in listen_ports.items()
        }
        for replica_id, port in listen_ports.items():
            cluster.start_coordinator(replica_id, "--listen", f"127.0.0.1:{port}")
        require_success(cluster.run_command("bootstrap"))
        leader_id = cluster.wait_until_healthy()["leader_id"]
        removed_id = leader_id % 3 + 1
        for replica_id in set(proxies) - {leader_id}:
            proxies[replica_id].delay_seconds = ROUND_TRIP_SECONDS / 2
        time.sleep(3)

        def send_attempt():
            path, headers = f"/v1/replicas/{removed_id}", {"Shunter-Request-Id": "removal"}
            return cluster.api.send_request(leader_id, "DELETE", path, headers=headers)

        def is_removed():
            return len(cluster.try_command("status").get("replicas", [])) == 2

        first_attempt = executor.submit(send_attempt)
        if is_control:
            first_attempt.result()
        time.sleep(ATTEMPT_INTERVAL_SECONDS)
        second_reply = send_attempt()
        wait_until(is_removed, 20, f"the removal of replica {removed_id}")
        first_reply, later_reply = first_attempt.result(), send_attempt()
    assert later_reply[0] == 204, describe_result(
        f"204 for a later attempt, since replica {removed_id} was removed",
        f"{later_reply}, after {first_reply[0]} and {second_reply[0]} for the overlapping attempts",
    )
