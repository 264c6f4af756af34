"""docs/user/http-api.md, Failovers, and P5: a refused write never takes effect.

The first attempt of an addition polls the new replica before that listens. Its refusal waits behind
updates on slow links. A second attempt with the same request id adds the learner, and gets the
refusal of the first. With --control, the second attempt starts after the reply to the first.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from support.base import describe_result, find_free_ports, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.proxies import DelayProxy

NEW_ID = 4
ROUND_TRIP_SECONDS = 0.2
UPDATE_COUNT = 12


def test_queued_refusal_overrides_replica_add(directory, is_control):
    with Cluster(directory) as cluster, ThreadPoolExecutor(UPDATE_COUNT + 1) as executor:
        listen_ports = dict(zip(cluster.replica_ids, find_free_ports(3), strict=True))
        proxies = {
            index: DelayProxy(cluster.ports[index], port) for index, port in listen_ports.items()
        }
        for replica_id, port in listen_ports.items():
            cluster.start_coordinator(replica_id, "--listen", f"127.0.0.1:{port}")
        require_success(cluster.run_command("bootstrap"))
        leader_id = cluster.wait_until_healthy()["leader_id"]
        model_path = directory / "model.lp"
        model_path.write_text("Minimize\n x\nSubject To\n c: x >= 3\nEnd\n")
        job_path = f"/v1/jobs/{cluster.submit_job(model_path)}"
        for replica_id in set(proxies) - {leader_id}:
            proxies[replica_id].delay_seconds = ROUND_TRIP_SECONDS / 2

        def send_json(method, path, content, request_id):
            headers = {"Shunter-Request-Id": request_id, "Content-Type": "application/json"}
            return cluster.api.send_request(leader_id, method, path, json.dumps(content), headers)

        def send_attempt():
            member = {"id": NEW_ID, "address": cluster.get_address(NEW_ID)}
            return send_json("POST", "/v1/replicas", member, "addition")

        def is_voter():
            replicas = cluster.try_command("status").get("replicas", [])
            return any(entry["id"] == NEW_ID and entry["role"] != "learner" for entry in replicas)

        updates = [
            executor.submit(send_json, "PATCH", job_path, {"time_limit": 1000 + index}, str(index))
            for index in range(UPDATE_COUNT)
        ]

        def wait_for_updates(count):
            wait_until(lambda: sum(update.done() for update in updates) >= count, 30, "updates")

        wait_for_updates(1)
        first_attempt = executor.submit(send_attempt)
        # The two confirmations that precede the poll take at most four round trips.
        wait_for_updates(5)
        if is_control:
            first_attempt.result()
        cluster.start_coordinator(NEW_ID, "--advertise", cluster.get_address(NEW_ID))
        wait_until(
            lambda: cluster.api.fetch_path(NEW_ID, "/healthz")[0] == 200, 20, "the new replica"
        )
        replies = [send_attempt(), first_attempt.result()]
        is_refused = all(status not in (None, 204, 504) for status, _ in replies)
        assert not (is_refused and wait_until(is_voter, 15)), describe_result(
            "a refused request adds no voter", f"{replies}; replica {NEW_ID} is a voter"
        )
