"""O23: the requests that a coordinator admits fit into its memory beside the models of its jobs.

The coordinator reads its limit from a mock of `/proc/meminfo`, so the test needs no cgroup, and compares the peak.
With --control, only the small models are submitted.
"""

import random
import re
import subprocess
from pathlib import Path

import pytest

from support.base import require_programs, wait_until
from support.limited_cluster import LimitedCluster
from support.memory import read_peak_memory_mib
from support.models import format_terms

MEMORY_MIB = 256
NAMES = [f"x{index}" for index in range(1000)]


def test_active_models_exceed_resident_limit(directory, is_control):
    require_programs("unshare", "mount")
    mock_path, text = directory / "meminfo", Path("/proc/meminfo").read_text()
    mock_path.write_text(re.sub("MemTotal:.*", f"MemTotal: {MEMORY_MIB << 10} kB", text))
    script = 'mount --bind "$0" /proc/meminfo && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, str(mock_path)]
    if subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("needs the permission to mount in a namespace")
    rng = random.Random(1)
    rows = [
        f" {format_terms((rng.randint(1, 10**11) for _ in NAMES), NAMES)} <= {9 * 10**12}\n"
        for _ in range(2800)
    ]
    with LimitedCluster(directory, MEMORY_MIB) as cluster:
        cluster.prefix = prefix
        cluster.bootstrap_cluster()

        def submit_model(cost, row_count):
            objective = format_terms(range(cost, cost + len(NAMES)), NAMES)
            lines = ["Maximize", objective, "Subject To", *rows[:row_count], "Binaries", *NAMES]
            path = cluster.write_file("model.lp", "\n".join([*lines, "End\n"]))
            return cluster.run_command("submit", path, "--max-threads", 1).get("error")

        large_row_count = 500 if is_control else len(rows)
        for cost in (1, 2):
            assert submit_model(cost, large_row_count) in (None, "too_large")
        assert submit_model(3, 500) is None
        for _ in range(3):
            cluster.start_new_worker("--isolated")
        for cost in (4, 5, 6):
            assert submit_model(cost, large_row_count) in (None, "too_large")
        log_path = cluster.get_log_path(1)
        wait_until(lambda: "committed the presolved" in log_path.read_text(), 600, "a presolve")
        assert read_peak_memory_mib(cluster.processes[1]) < MEMORY_MIB
