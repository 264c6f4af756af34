"""J34 and docs/operations/replication.md, Timing: any replica answers, and a write needs up to six round trips.

With a round trip of 0.9 s, a follower never gets the leader's reply to an update whose start has
40,000 values, and no attempt commits. With --control, it has 20,000, which need no space check.
"""

import json

from support.base import describe_result, find_free_ports, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.proxies import DelayProxy

ROUND_TRIP_SECONDS = 0.9
ATTEMPT_COUNT = 6


def test_space_checks_time_out_forwarded_start(directory, is_control):
    names = [f"d{index}" for index in range(20_000 if is_control else 40_000)]
    terms = "".join(f" + {name}\n" for name in names)
    model_path = directory / "model.lp"
    model_path.write_text(f"Minimize\n cost:\n{terms}Subject To\n c: d0 >= 1\nEnd\n")
    start = "".join(f"{name} 7.{index}3\n" for index, name in enumerate(names))
    with Cluster(directory) as cluster:
        listen_ports = dict(zip(cluster.replica_ids, find_free_ports(3), strict=True))
        proxies = [DelayProxy(cluster.ports[index], port) for index, port in listen_ports.items()]
        for replica_id, port in listen_ports.items():
            cluster.start_coordinator(replica_id, "--listen", f"127.0.0.1:{port}")
        require_success(cluster.run_command("bootstrap"))
        cluster.wait_until_healthy()
        job_path = f"/v1/jobs/{cluster.submit_job(model_path)}"
        # The client bypasses the proxies.
        cluster.ports.update(listen_ports)
        for proxy in proxies:
            proxy.delay_seconds = ROUND_TRIP_SECONDS / 2

        def send_update():
            leader_id = wait_until(find_leader, 60, "a leader")
            headers = {"Content-Type": "application/json", "Shunter-Request-Id": "start"}
            body = json.dumps({"start": start})
            return cluster.api.send_request(leader_id % 3 + 1, "PATCH", job_path, body, headers)

        def find_leader():
            leader_ids = (
                i for i in listen_ports if cluster.api.fetch_path(i, "/v1/leader")[0] == 204
            )
            return next(leader_ids, None)

        replies = []
        while len(replies) < ATTEMPT_COUNT and not (replies and replies[-1][0] == 200):
            replies.append(send_update())
        assert replies[-1][0] == 200, describe_result("a reply of 200 to one attempt", replies)
