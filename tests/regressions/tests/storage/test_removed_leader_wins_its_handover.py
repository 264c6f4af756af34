"""docs/operations/replication.md: a leader that is removed hands over first, and the command is safe to repeat.

Over slow links, the leader with the highest id is elected again after each handover, so no repetition
of `replica remove` succeeds. With --control, the round trip is 0.1 s during the removal.
"""

from support.base import describe_result, find_free_ports, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.proxies import DelayProxy

ROUND_TRIP_SECONDS, CONTROL_ROUND_TRIP_SECONDS = 1.0, 0.1
ATTEMPT_COUNT = 3


def test_removed_leader_wins_its_handover(directory, is_control):
    with Cluster(directory) as cluster:
        listen_ports = dict(zip(cluster.replica_ids, find_free_ports(3), strict=True))
        proxies = [DelayProxy(cluster.ports[index], port) for index, port in listen_ports.items()]
        for replica_id, port in listen_ports.items():
            cluster.start_coordinator(replica_id, "--listen", f"127.0.0.1:{port}")
        require_success(cluster.run_command("bootstrap"))
        first_term = cluster.wait_until_healthy()["term"]
        # The client bypasses the proxies.
        text = cluster.config_path.read_text()
        for replica_id, port in listen_ports.items():
            text = text.replace(cluster.get_address(replica_id), f"127.0.0.1:{port}")
        cluster.config_path = cluster.config_path.with_name("client.toml")
        cluster.config_path.write_text(text)

        def set_round_trip(seconds):
            for proxy in proxies:
                proxy.delay_seconds = seconds / 2

        def get_leader_id():
            return cluster.try_command("status").get("leader_id")

        # The first leader hands over to the highest id once its links are slow.
        set_round_trip(ROUND_TRIP_SECONDS)
        wait_until(
            lambda: cluster.try_command("status").get("term", 0) > first_term, 120, "a handover"
        )
        removed_id = wait_until(get_leader_id, 60, "a leader")
        if is_control:
            set_round_trip(CONTROL_ROUND_TRIP_SECONDS)
        failures = []
        while len(failures) < ATTEMPT_COUNT:
            result = cluster.try_command("replica", "remove", "--id", removed_id)
            if "error" not in result:
                break
            failures.append((result["error"], wait_until(get_leader_id, 60, "a leader")))
        assert "error" not in result, describe_result(
            f"the removal of replica {removed_id}", f"errors and next leaders: {failures}"
        )
