"""`replica add` ends as `failed`, and the replica then becomes a voter that `cluster.toml` lacks.

The leader and the new replica crash during the copy, and the new replica restarts after the command
has ended. With --control, only the leader crashes.
"""

import contextlib
import resource
from concurrent.futures import ThreadPoolExecutor

from support.base import describe_result, wait_until
from support.cluster import Cluster

NEW_ID = 4
FILE_SIZE_LIMIT_BYTES = 200_000


def get_role(cluster, replica_id):
    code, reply = cluster.api.request_json(replica_id, "GET", "/v1/cluster")
    replicas = reply["replicas"] if code == 200 else []
    return next((replica["role"] for replica in replicas if replica["id"] == NEW_ID), None)


def submit_large_model(cluster):
    """The blob of this model exceeds FILE_SIZE_LIMIT_BYTES."""
    names = [f"duty_{index}" for index in range(100_000)]
    terms = "".join(f" + {name}\n" for name in names)
    model = f"Minimize\n cost:\n{terms}Subject To\n cover: {names[0]} >= 1\nEnd\n"
    cluster.api.submit_job(cluster.api.find_leader(), "large", model)


def test_refused_replica_add_takes_effect(directory, is_control):
    with (
        Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        submit_large_model(cluster)
        leader_id = cluster.api.find_leader()
        follower_id = leader_id % 3 + 1
        cluster.start_coordinator(NEW_ID, "--advertise", cluster.get_address(NEW_ID))
        wait_until(
            lambda: cluster.api.request_json(NEW_ID, "GET", "/healthz")[0] == 200, 30, "startup"
        )
        if not is_control:
            # This process cannot finish the copy, so it never becomes a voter.
            limits = (FILE_SIZE_LIMIT_BYTES, FILE_SIZE_LIMIT_BYTES)
            resource.prlimit(cluster.processes[NEW_ID].pid, resource.RLIMIT_FSIZE, limits)
        command = ["replica", "add", "--id", NEW_ID, "--address", cluster.get_address(NEW_ID)]
        future = executor.submit(cluster.run_command, *command)
        wait_until(lambda: get_role(cluster, leader_id) or future.done(), 60, "the new member")
        if not is_control:
            cluster.kill_node(NEW_ID)
        # This write follows the learner's entry, so that entry is committed.
        cluster.api.submit_job(leader_id, "small")
        cluster.kill_node(leader_id)
        if not is_control:
            # A command that waits for the replica, instead of failing, is correct too.
            with contextlib.suppress(TimeoutError):
                future.result(timeout=10)
            cluster.start_coordinator(NEW_ID, "--advertise", cluster.get_address(NEW_ID))
        cluster.start_coordinator(leader_id, "--advertise", cluster.get_address(leader_id))
        reply = future.result()
        is_voter = wait_until(lambda: get_role(cluster, follower_id) in ("follower", "leader"), 10)
        is_refused = reply.get("error") not in (None, "outcome_unknown")
        is_listed = cluster.get_address(NEW_ID) in cluster.config_path.read_text()
        assert not (is_refused and is_voter), describe_result(
            "a refused command adds no voter",
            f"{reply}; replica {NEW_ID} is a voter; cluster.toml lists it: {is_listed}",
        )
