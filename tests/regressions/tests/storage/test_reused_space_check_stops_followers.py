"""docs/operations/replication.md, disk faults: a submit that fits on no majority fails with the missing bytes.

A model fits on the followers, and its start does not, so the submit is refused. Small jobs then use
some space. The submit without the start reuses the first check. With --control, that check has expired.
"""

import re
import time

from support.base import (
    describe_result,
    limit_free_space,
    mount_tmpfs,
    require,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster

CONFIRMATION_LIFETIME_SECONDS = 15
MARGIN_BYTES = 200 << 10


def write_small_model(path, index):
    """The blob of this model is distinct for each `index`, and below 256 KiB."""
    terms = "".join(f" + duty_{column}\n" for column in range(3000))
    path.write_text(f"Minimize\n cost:\n{terms}Subject To\n cover: duty_0 >= {index}\nEnd\n")


def test_reused_space_check_stops_followers(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    large_path, small_path = directory / "large.lp", directory / "small.lp"
    start_path, indices = directory / "start.sol", range(100_000)
    terms = "".join(f" + d{index}\n" for index in indices)
    large_path.write_text(f"Minimize\n cost:\n{terms}Subject To\n c: d0 >= 1\nEnd\n")
    start_path.write_text("".join(f"d{index} 7.{index}3\n" for index in indices))
    with Cluster(directory) as cluster:
        paths = {index: cluster.get_data_directory(index) for index in cluster.replica_ids}
        for path in paths.values():
            mount_tmpfs(request, path, 200)
        del paths[cluster.bootstrap_cluster()["leader_id"]]
        for path in paths.values():
            wait_until((path / "space-reserve").exists, 20, "a reserve")
            limit_free_space(path, MARGIN_BYTES)
        message = cluster.try_command("submit", large_path)["message"]
        model_bytes = int(re.search(r"a file of (\d+) bytes", message)[1])
        for path in paths.values():
            limit_free_space(path, model_bytes + MARGIN_BYTES)
        refusal = cluster.try_command("submit", large_path, "--start", start_path)
        require("too full" in refusal.get("message", ""), f"the start was not refused: {refusal}")
        for index in range(5):
            write_small_model(small_path, index)
            cluster.submit_job(small_path)
        if is_control:
            time.sleep(CONFIRMATION_LIFETIME_SECONDS)
        # A follower that still lacks a small blob would report that space as free.
        wait_until(
            lambda: not any(r["lag_entry_count"] for r in cluster.wait_until_healthy()["replicas"]),
            20,
            "replicas without lag",
        )
        result = cluster.try_command("submit", large_path)
        exited_ids = cluster.list_exited_replicas()

        def cancel_with_supervisor():
            for replica_id in cluster.list_exited_replicas():
                cluster.start_coordinator(replica_id)
            return "error" not in cluster.try_command("cancel", 2)

        is_cancelled = wait_until(cancel_with_supervisor, 30)
        assert "too full" in result.get("message", "") and not exited_ids, describe_result(
            "a refusal with the missing bytes, and three running replicas",
            f"{result}; replicas {exited_ids} have exited; a later cancel succeeds: {is_cancelled}",
        )
