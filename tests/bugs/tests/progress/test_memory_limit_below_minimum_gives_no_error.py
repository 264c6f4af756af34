"""A worker whose --memory-limit is below the minimum of a job exceeds it, and gives no error.

--control uses a limit that the job fits into.
"""

import pytest

from support.models import write_grouped_knapsack
from support.process_cluster import Cluster, read_memory_bytes


@pytest.mark.xfail(
    reason="Presolve, the root LP and one thread run whatever --memory-limit is", strict=True
)
def test_memory_limit_below_minimum_gives_no_error(directory, is_control):
    limit_mib = 1000 if is_control else 4
    path = write_grouped_knapsack(directory / "model.txt", 3, 100)
    with Cluster(directory) as cluster:
        cluster.bootstrap_replicas()
        worker = cluster.start_worker("--threads", 1, "--memory-limit", f"{limit_mib}MiB")
        status = cluster.run_client(
            "solve", path, "--format", "jooken", "--time-limit", 5, timeout=25
        )
        if worker.poll() is not None or "--memory-limit" in str(status):
            return
        peak_mib = read_memory_bytes(worker) >> 20
    assert peak_mib <= 1.25 * limit_mib, (
        f"expected a peak resident size of {limit_mib} MiB at most, or an error that names "
        f"--memory-limit; actual {peak_mib} MiB and the status {status.get('status')}"
    )
