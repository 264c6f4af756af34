"""A worker takes several times its --memory-limit on a knapsack file of 30 kB."""

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import describe_status
from support.models import write_grouped_knapsack
from support.process_cluster import Cluster, read_memory_bytes

LIMIT_MIB = 100


def test_k21_knapsack_exceeds_memory_limit(directory):
    path = write_grouped_knapsack(directory / "model.txt", 3 if IS_CONTROL else 14, 1200)
    with Cluster(directory) as cluster:
        cluster.bootstrap_replicas()
        worker = cluster.start_worker("--threads", 1, "--memory-limit", f"{LIMIT_MIB}MiB")
        status = cluster.run_client("solve", path, "--format", "jooken", "--time-limit", 20)
        require("error" not in status and worker.poll() is None, describe_status(status))
        peak_mib = read_memory_bytes(worker) >> 20
    assert not (peak_mib > 1.25 * LIMIT_MIB), describe_result(
        f"a peak resident size of about {LIMIT_MIB} MiB at most",
        f"{peak_mib} MiB ({status['status']})",
    )
