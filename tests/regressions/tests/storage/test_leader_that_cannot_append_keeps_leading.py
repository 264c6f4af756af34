"""The leader's link to the other replicas drops packets above 1,400 bytes, as after an MTU change.

The followers are a healthy, connected majority. Each replica has its own network namespace.
With --control, the link drops all packets.
"""

import subprocess

from support.base import describe_result, require_programs, rerun_in_network_namespace, wait_until
from support.models import create_market_split
from tests.storage.test_leader_without_quorum_blocks_election import RoutedCluster, get_host

MAX_PACKET_BYTES = 1400
TIMEOUT_SECONDS = 60


def drop_packets(source_id, target_ids, max_packet_bytes):
    targets = ",".join(map(get_host, target_ids))
    rule = f"ip saddr {get_host(source_id)} ip daddr {{{targets}}} ip length > {max_packet_bytes}"
    chain = f"chain links {{ type filter hook forward priority 0;\n{rule} drop\n}}"
    script = f"table ip faults {{\n{chain}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def test_leader_that_cannot_append_keeps_leading(request, directory, is_control):
    require_programs("nsenter", "nft")
    if rerun_in_network_namespace(request):
        return
    with RoutedCluster(directory, 3) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        leader_id = cluster.api.find_leader()
        cluster.api.submit_job(leader_id, "before")
        follower_ids = [index for index in cluster.replica_ids if index != leader_id]
        drop_packets(leader_id, follower_ids, 0 if is_control else MAX_PACKET_BYTES)
        model, replies = create_market_split(7, 60, seed=1)[0], []

        def try_submit():
            options = {"request_id": "after"}
            replies.append(
                cluster.api.post_job(follower_ids[0], model, options, timeout_seconds=30)
            )
            return replies[-1][0] == 200

        is_acknowledged = wait_until(try_submit, TIMEOUT_SECONDS)
        readiness = [
            cluster.api.request_json(index, "GET", "/readyz")[0]
            for index in cluster.get_coordinators()
        ]
        status = cluster.api.request_json(leader_id, "GET", "/v1/cluster")[1]
    assert is_acknowledged, describe_result(
        f"the connected majority {follower_ids} acknowledges a submit",
        f"{replies} in {TIMEOUT_SECONDS} s; /readyz gives {readiness}, and the status is {status}",
    )
