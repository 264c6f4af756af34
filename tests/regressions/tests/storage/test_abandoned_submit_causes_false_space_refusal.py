"""J12, docs/operations/replication.md: a file is refused only if it fits on no majority of the disks.

A submit stores its model, and creates no job because its start does not fit. The next model fits.
With --control, there is no submit with a start.
"""

import re

from support.base import (
    limit_free_space,
    mount_tmpfs,
    require,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster

COLUMN_COUNT = 200_000


def write_model(path, column_count):
    terms = " + ".join(f"x{column}" for column in range(column_count))
    path.write_text(f"Minimize\n {terms}\nSubject To\n demand: x0 + x1 >= 1\nEnd\n")
    return path


def submit_oversized_file(cluster, *arguments):
    """Returns the size of the refused file."""
    result = cluster.try_command("submit", *arguments)
    match = re.search(r"too full for a file of (\d+) bytes", result.get("message", ""))
    require(match, f"the submit is not refused: {result}")
    return int(match[1])


def test_abandoned_submit_causes_false_space_refusal(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    large_path = write_model(directory / "large.lp", COLUMN_COUNT)
    start_path = directory / "start.sol"
    start_path.write_text("".join(f"x{column} {column}.1\n" for column in range(COLUMN_COUNT)))
    with Cluster(directory) as cluster:
        paths = {index: cluster.get_data_directory(index) for index in cluster.replica_ids}
        for path in paths.values():
            mount_tmpfs(request, path, 200)
        del paths[cluster.bootstrap_cluster()["leader_id"]]
        for path in paths.values():
            wait_until((path / "space-reserve").exists, 20, "a reserve")
            limit_free_space(path, 3 << 20)
        model_bytes = submit_oversized_file(cluster, large_path)
        for path in paths.values():
            limit_free_space(path, model_bytes + 4 * COLUMN_COUNT)
        if not is_control:
            refused_bytes = submit_oversized_file(cluster, large_path, "--start", start_path)
            require(refused_bytes != model_bytes, "the model is refused instead of the start")
        small_path = write_model(directory / "small.lp", COLUMN_COUNT // 2)
        result = cluster.try_command("submit", small_path)
        assert "error" not in result, result
        assert not cluster.list_exited_replicas()
