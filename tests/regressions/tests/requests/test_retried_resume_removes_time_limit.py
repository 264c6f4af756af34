"""One `resume` command whose reply is lost must not remove a time limit that had not expired."""

import time

import pytest

from support.base import ACTIVE_STATUSES, SetupError
from support.client_proxies import RequestProxy
from support.cluster import Cluster
from support.commands import require_success
from support.models import create_market_split

TIME_LIMIT_SECONDS = 3


@pytest.fixture
def cluster(directory):
    with Cluster(directory, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


def test_retried_resume_removes_time_limit(cluster, is_control):
    model = cluster.write_file("model.lp", create_market_split(7, 60, seed=1)[0])
    # The padded start lets the proxy tell the resume from a probe.
    start = cluster.write_file(
        "partial.sol", "duty_0_a 0\n" + "\n" * RequestProxy.LARGE_REQUEST_BYTES
    )
    cluster.start_workers(1)
    job_id = require_success(
        cluster.run_command("submit", model, "--time-limit", TIME_LIMIT_SECONDS)
    )["job_id"]
    if require_success(cluster.run_command("cancel", job_id))["status"] != "cancelled":
        raise SetupError("the job ended before the cancel")

    def drop_reply(forward, _disconnect):
        forward()
        cluster.api.wait_for_status(job_id, lambda job: job["status"] != "cancelled", "the resume")
        if not is_control:
            cluster.api.wait_for_status(
                job_id, lambda job: job["status"] not in ACTIVE_STATUSES, "the time limit"
            )

    proxy = RequestProxy(cluster, cluster.api.find_leader(), drop_reply)
    exit_code = cluster.run_command(
        "resume", job_id, "--start", start, config_path=proxy.cluster_file
    )["exit_code"]
    if not proxy.has_fired:
        raise SetupError("the proxy saw no resume")
    time.sleep(TIME_LIMIT_SECONDS + 1)
    status = cluster.api.get_status(job_id)
    assert status["options"]["time_limit"] == TIME_LIMIT_SECONDS, (
        f"expected: time_limit {TIME_LIMIT_SECONDS} and status time_limit; actual: time_limit {status['options']['time_limit']}, "
        f"status {status['status']} after {status['elapsed_seconds']:.1f} s, exit code {exit_code}"
    )
