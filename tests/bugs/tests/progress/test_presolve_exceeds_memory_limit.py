"""A worker exceeds a stated --memory-limit while it loads and presolves a model.

--control uses a limit that the job fits into.
"""

import pytest

from support.base import wait_until
from support.exact_models import run_command
from support.process_cluster import Cluster, read_memory_bytes


def test_presolve_exceeds_memory_limit(directory, is_control):
    limit_mib = 2000 if is_control else 60
    path = directory / "model.mps"
    run_command("generate", "rail", "--variables", 200_000, "--output", path)
    with Cluster(directory) as cluster:
        cluster.bootstrap_replicas()
        worker = cluster.start_worker("--threads", 1, "--memory-limit", f"{limit_mib}MiB")
        cluster.run_client("submit", path)

        def has_left_presolve():
            return cluster.run_client("status", 1).get("phase") not in (None, "queued", "presolve")

        wait_until(has_left_presolve, 600, "the end of presolve", 0.5)
        peak_mib = read_memory_bytes(worker) >> 20
    assert peak_mib <= limit_mib, f"peak of {peak_mib} MiB with --memory-limit {limit_mib}MiB"


@pytest.mark.xfail(reason="A search is stopped only after an excess", raises=AssertionError)
def test_one_search_thread_exceeds_memory_limit(directory, is_control):
    limit_mib = 2000 if is_control else 60
    path = directory / "model.mps"
    run_command("generate", "rail", "--variables", 20_000, "--output", path)
    with Cluster(directory) as cluster:
        cluster.bootstrap_replicas()
        worker = cluster.start_worker("--threads", 1, "--memory-limit", f"{limit_mib}MiB")
        cluster.run_client("submit", path)
        wait_until(lambda: read_memory_bytes(worker) >> 20 > limit_mib, 120, None, 0.5)
        peak_mib = read_memory_bytes(worker) >> 20
    assert peak_mib <= limit_mib, f"peak of {peak_mib} MiB with --memory-limit {limit_mib}MiB"
