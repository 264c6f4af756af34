"""J12, J4: the retry of a submit returns the job that its first attempt has created.

The coordinator reads its limit from a mock of `/proc/meminfo`, so the test needs no cgroup.
With --control, the model has half of the rows.
"""

import re
import subprocess
from pathlib import Path

import pytest

from support.base import require, require_programs
from support.commands import require_success
from support.limited_cluster import LimitedCluster

MEMORY_MIB = 256
NAMES = [f"x{index}" for index in range(1000)]


def test_repeated_submit_counts_its_model_twice(directory, is_control):
    require_programs("unshare", "mount")
    mock_path, text = directory / "meminfo", Path("/proc/meminfo").read_text()
    mock_path.write_text(re.sub("MemTotal:.*", f"MemTotal: {MEMORY_MIB << 10} kB", text))
    script = 'mount --bind "$0" /proc/meminfo && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, str(mock_path)]
    if subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("needs the permission to mount in a namespace")
    rows = [f" r{index}: {' + '.join(NAMES)} >= 1" for index in range(450 if is_control else 900)]
    lines = ["Minimize", " x0", "Subject To", *rows, "Binaries", *NAMES, "End\n"]
    with LimitedCluster(directory, MEMORY_MIB) as cluster:
        cluster.prefix = prefix
        cluster.bootstrap_cluster()
        path = cluster.write_file("model.lp", "\n".join(lines))
        submit = ["submit", path, "--relax-rows", "r0=5", "--request-id", "week-12"]
        first = require_success(cluster.run_command(*submit))
        require(first["status"] == "running", f"the job is not running: {first}")
        retry = cluster.run_command(*submit)
        assert retry.get("job_id") == first["job_id"], retry
