"""A delayed first attempt of an `update` that has already succeeded must not undo a later `update`."""

import threading
import time

import pytest

from support.base import SetupError
from support.client_proxies import RequestProxy
from support.cluster import Cluster
from support.commands import require_success
from support.models import create_market_split

ROUND_TRIP_SECONDS = 0.1


@pytest.fixture
def cluster(directory):
    with Cluster(directory, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        yield cluster


def test_delayed_attempt_overwrites_later_update(cluster, is_control):
    model = cluster.write_file("model.lp", create_market_split(7, 60, seed=1)[0])
    # The padded start lets the proxy tell the update from a probe.
    start = cluster.write_file(
        "partial.sol", "duty_0_a 0\n" + "\n" * RequestProxy.LARGE_REQUEST_BYTES
    )
    job_id = require_success(cluster.run_command("submit", model))["job_id"]
    may_deliver, is_delivered = threading.Event(), threading.Event()

    def delay_request(forward, disconnect):
        """As after a TCP retransmission: the request arrives late, and the end of the stream a round trip after it."""
        disconnect()
        may_deliver.wait(20)
        if not is_control:
            forward()
        time.sleep(ROUND_TRIP_SECONDS)
        is_delivered.set()

    proxy = RequestProxy(cluster, cluster.api.find_leader(), delay_request)
    first = cluster.run_command(
        "update", job_id, "--time-limit", 60, "--start", start, config_path=proxy.cluster_file
    )
    exit_code = first["exit_code"]
    if not proxy.has_fired or exit_code != 0:
        raise SetupError(f"has_fired is {proxy.has_fired}, and the first update gave {first}")
    second = require_success(cluster.run_command("update", job_id, "--time-limit", 86400))[
        "options"
    ]["time_limit"]
    may_deliver.set()
    is_delivered.wait(20)
    time.sleep(1)
    final = cluster.api.get_status(job_id)["options"]["time_limit"]
    assert final == second, (
        f"expected: time_limit {second}, from the last of two successful updates; actual: {final}"
    )
