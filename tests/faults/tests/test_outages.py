"""What jobs and workers do while there is no quorum, or while workers keep dying."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime, timedelta

import pytest
from helpers import ENDLESS_MODEL, get_cpu_ticks, get_status, run_json, submit_count, wait_until

from faultcheck.client import HttpClient
from faultcheck.models import ModelSpec, get_answer
from faultcheck.network import Rule


def is_idle(node):
    ticks = get_cpu_ticks(node)
    time.sleep(1)
    return get_cpu_ticks(node) - ticks <= 3


def test_outage_suspends_workers_and_counts_for_the_deadline_only(cluster, tmp_path):
    job_id = submit_count(cluster, tmp_path, ENDLESS_MODEL, "--time-limit", "100000")
    deadline = datetime.now(UTC) + timedelta(seconds=8)
    queued_id = submit_count(cluster, tmp_path, ENDLESS_MODEL, "--deadline", deadline.isoformat())
    wait_until(lambda: get_status(cluster, job_id)["node_count"] > 0)
    start_time = time.monotonic()
    before = get_status(cluster, job_id)
    for replica in cluster.replicas[:2]:
        replica.kill()
    outage_start_time = time.monotonic()
    wait_until(lambda: datetime.now(UTC) > deadline and is_idle(cluster.workers[0]))
    outage_seconds = time.monotonic() - outage_start_time
    for replica in cluster.replicas[:2]:
        replica.start()

    after = get_status(cluster, job_id)
    available_seconds = time.monotonic() - start_time - outage_seconds
    # A leader needs up to 1.5 s to notice that it has lost its majority.
    assert after["elapsed_seconds"] - before["elapsed_seconds"] <= available_seconds + 1.5
    wait_until(lambda: get_status(cluster, job_id)["node_count"] > after["node_count"])
    wait_until(lambda: get_status(cluster, queued_id)["status"] == "time_limit")


@pytest.mark.parametrize("item_count, kill_count, uptime_seconds", [(24, 25, 0.15), (23, 60, 0.05)])
def test_repeated_worker_kills_do_not_fail_the_job(
    cluster, tmp_path, item_count, kill_count, uptime_seconds
):
    """Preemptions that keep hitting the holder of a leaf must not pass for a poisonous leaf."""
    spec, worker = ModelSpec("count", item_count, 1), cluster.workers[0]
    job_id = submit_count(cluster, tmp_path, spec)
    for _ in range(kill_count):
        time.sleep(uptime_seconds)
        worker.kill()
        worker.start()
    status = run_json(cluster, "wait", job_id)
    assert (status["status"], status["solution_count"]) == ("counted", get_answer(spec)), status


def test_follower_replies_although_its_connection_to_the_leader_is_silent(cluster):
    """The leader keeps its majority, so no election ends the forwarded request."""
    leader = wait_until(cluster.find_leader)
    follower = next(replica for replica in cluster.replicas if replica is not leader)
    rule = Rule("drop", {(follower.name, leader.name)})
    with closing(HttpClient(cluster.credentials)) as client:
        wait_until(lambda: client.send(follower.address, "list").outcome == "ok")
        with ThreadPoolExecutor(1) as executor:
            with cluster.network.apply_rule(rule):
                reply = executor.submit(client.send, follower.address, "list")
                time.sleep(0.3)
            operation = reply.result()
    assert operation.outcome in ("ok", "no_quorum") and operation.end - operation.start <= 10
