"""After `rotate 3`, a request in progress with the replaced token of the cluster is refused."""

import contextlib

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success


def test_rotated_token_completes_write(directory):
    with Cluster(directory) as cluster, contextlib.ExitStack() as stack:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        cluster.start_coordinator(4, "--advertise", cluster.get_address(4))
        api, old_token = cluster.api, cluster.api.get_token()

        def enter_stage(stage):
            def count_reloads(replica_id):
                return cluster.get_log_path(replica_id).read_text().count("loaded the changed")

            counts = {index: count_reloads(index) for index in cluster.replica_ids}
            require_success(cluster.run_command("rotate", stage))
            wait_until(lambda: all(count_reloads(i) > counts[i] for i in counts), 30, "the reload")

        def is_refused(replica_id):
            headers = {"Authorization": f"Bearer {old_token}"}
            return api.send_request(replica_id, "GET", "/metrics", headers=headers)[0] == 401

        enter_stage(1)
        enter_stage(2)
        api.wait_for_path("/v1/jobs")
        requests = [
            ("/v1/tokens", {"user": "former operator", "role": "admin"}),
            ("/v1/replicas", {"id": 4, "address": cluster.get_address(4)}),
        ]
        body_senders = [
            stack.enter_context(api.start_post(replica_id, path, body, old_token))
            for replica_id in (leader_id, leader_id % 3 + 1)
            for path, body in requests
        ]
        enter_stage(3)
        wait_until(lambda: all(map(is_refused, cluster.replica_ids)), 30, "the refusals")
        statuses = [send_body() for send_body in body_senders]
        assert api.get_json("/v1/tokens")["tokens"] == []
        assert len(api.get_json("/v1/cluster")["replicas"]) == 3
        # Stage 3 closes the connections between the replicas, which can cause an election.
        assert set(statuses) <= {401, 503, 504}
