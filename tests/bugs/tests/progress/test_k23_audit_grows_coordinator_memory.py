"""With --audit the coordinator's memory grows with the running time, although the open tree stays small."""

import random
import time

import pytest

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import Model, describe_status
from support.process_cluster import Cluster, read_memory_bytes

WORKER_COUNT, THREAD_COUNT, WARM_UP_SECONDS, MEASURED_SECONDS = 16, 32, 8, 45


def build_model():
    """Returns a market split model, which is searched depth-first and does not end."""
    generator, model = random.Random(1), Model()
    names = [f"select_{index}" for index in range(60)]
    for name in names:
        model.add_binary(name)
    for row in range(7):
        terms = {name: generator.randint(1, 99) for name in names}
        model.add_column(f"shortage_{row}", 1)
        model.add_column(f"surplus_{row}", 1)
        model.add_row(
            f"quota_{row}",
            {**terms, f"shortage_{row}": 1, f"surplus_{row}": -1},
            "=",
            sum(terms.values()) // 2,
        )
    return model


def measure_growth(directory, *options):
    """Returns the growth of the coordinator's heap in KiB, and the final count of open nodes."""
    directory.mkdir()
    with Cluster(directory) as cluster:
        (coordinator,) = cluster.bootstrap_replicas()
        for _ in range(WORKER_COUNT):
            cluster.start_worker("--threads", THREAD_COUNT)
        cluster.run_client("submit", build_model().write_lp(directory / "model.lp"), *options)
        time.sleep(WARM_UP_SECONDS)
        initial_bytes = read_memory_bytes(coordinator, "RssAnon")
        time.sleep(MEASURED_SECONDS)
        growth_kib = (read_memory_bytes(coordinator, "RssAnon") - initial_bytes) >> 10
        status = cluster.run_client("status", 1)
    require(status.get("status") == "running", describe_status(status))
    return growth_kib, status["open_node_count"]


@pytest.mark.xfail(reason="--audit grows the coordinator's memory with the running time")
def test_k23_audit_grows_coordinator_memory(directory):
    plain_kib, plain_count = measure_growth(directory / "plain")
    audited_kib, audited_count = measure_growth(
        directory / "audited", *([] if IS_CONTROL else ["--audit"])
    )
    expected = f"about the growth without --audit ({plain_kib} KiB in {MEASURED_SECONDS} s, {plain_count} open nodes)"
    assert not (audited_kib > 1.4 * plain_kib + 256), describe_result(
        expected, f"{audited_kib} KiB, {audited_count} open nodes"
    )
