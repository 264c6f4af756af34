"""One `resume` command whose reply is lost must not remove a time limit that had not expired."""

import time

import pytest

from support.base import ACTIVE_STATUSES, SetupError
from support.models import create_market_split
from support.request_cluster import Cluster, RequestProxy

TIME_LIMIT_SECONDS = 3


@pytest.fixture
def cluster(directory):
    with Cluster(directory) as cluster:
        cluster.start_replicas()
        yield cluster


def test_retried_resume_removes_time_limit(cluster, is_control):
    model = cluster.write_file("model.lp", create_market_split(7, 60, seed=1)[0])
    # The padded start lets the proxy tell the resume from a probe.
    start = cluster.write_file(
        "partial.sol", "duty_0_a 0\n" + "\n" * RequestProxy.LARGE_REQUEST_BYTES
    )
    cluster.start_workers(1)
    job_id = cluster.require_command("submit", model, "--time-limit", TIME_LIMIT_SECONDS)["job_id"]
    if cluster.require_command("cancel", job_id)["status"] != "cancelled":
        raise SetupError("the job ended before the cancel")

    def drop_reply(forward, _disconnect):
        forward()
        cluster.wait_for_status(job_id, lambda job: job["status"] != "cancelled", "the resume")
        if not is_control:
            cluster.wait_for_status(
                job_id, lambda job: job["status"] not in ACTIVE_STATUSES, "the time limit"
            )

    proxy = RequestProxy(cluster, cluster.find_leader(), drop_reply)
    exit_code, _ = cluster.run_command(
        "resume", job_id, "--start", start, cluster_file=proxy.cluster_file
    )
    if not proxy.has_fired:
        raise SetupError("the proxy saw no resume")
    time.sleep(TIME_LIMIT_SECONDS + 1)
    status = cluster.get_status(job_id)
    assert status["options"]["time_limit"] == TIME_LIMIT_SECONDS, (
        f"expected: time_limit {TIME_LIMIT_SECONDS} and status time_limit; actual: time_limit {status['options']['time_limit']}, "
        f"status {status['status']} after {status['elapsed_seconds']:.1f} s, exit code {exit_code}"
    )
