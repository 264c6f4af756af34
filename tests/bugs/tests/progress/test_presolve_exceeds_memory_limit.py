"""A worker exceeds a stated --memory-limit while it loads and presolves a model.

--control uses a limit that the job fits into.
"""

import pytest

from support.base import wait_until
from support.cluster import Cluster
from support.commands import run_shunter
from support.memory import read_peak_memory_mib


def test_presolve_exceeds_memory_limit(directory, is_control):
    limit_mib = 2000 if is_control else 60
    path = directory / "model.mps"
    run_shunter("generate", "rail", "--variables", 200_000, "--output", path, timeout_seconds=120)
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_new_worker("--memory-limit", f"{limit_mib}MiB", thread_count=1)
        cluster.run_command("submit", path)

        def has_left_presolve():
            return cluster.run_command("status", 1).get("phase") not in (None, "queued", "presolve")

        wait_until(has_left_presolve, 600, "the end of presolve", 0.5)
        peak_mib = read_peak_memory_mib(worker)
    assert peak_mib <= limit_mib, f"peak of {peak_mib} MiB with --memory-limit {limit_mib}MiB"


@pytest.mark.xfail(reason="A search is stopped only after an excess", raises=AssertionError)
def test_one_search_thread_exceeds_memory_limit(directory, is_control):
    limit_mib = 2000 if is_control else 60
    path = directory / "model.mps"
    run_shunter("generate", "rail", "--variables", 20_000, "--output", path, timeout_seconds=120)
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_new_worker("--memory-limit", f"{limit_mib}MiB", thread_count=1)
        cluster.run_command("submit", path)
        wait_until(lambda: read_peak_memory_mib(worker) > limit_mib, 120, None, 0.5)
        peak_mib = read_peak_memory_mib(worker)
    assert peak_mib <= limit_mib, f"peak of {peak_mib} MiB with --memory-limit {limit_mib}MiB"
