"""A worker takes several times its --memory-limit on a knapsack file of 30 kB."""

from support.base import IS_CONTROL, describe_result, require
from support.cluster import Cluster
from support.exact_models import describe_status
from support.memory import read_peak_memory_mib
from support.models import write_grouped_knapsack

LIMIT_MIB = 100


def test_knapsack_exceeds_memory_limit(directory):
    path = write_grouped_knapsack(directory / "model.txt", 3 if IS_CONTROL else 14, 1200)
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_new_worker("--memory-limit", f"{LIMIT_MIB}MiB", thread_count=1)
        status = cluster.run_command("solve", path, "--format", "jooken", "--time-limit", 20)
        require("error" not in status and worker.poll() is None, describe_status(status))
        peak_mib = read_peak_memory_mib(worker)
    assert not (peak_mib > 1.25 * LIMIT_MIB), describe_result(
        f"a peak resident size of about {LIMIT_MIB} MiB at most",
        f"{peak_mib} MiB ({status['status']})",
    )
