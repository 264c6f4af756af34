"""O7, O8: if the snapshot on the only disk is corrupt, `recover` and the override find no job.

With --control, the snapshot is intact.
"""

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, try_shunter


def damage_snapshot(data_directory, is_missing):
    (path,) = (path for path in data_directory.glob("blob-*") if b"this week" in path.read_bytes())
    if is_missing:
        path.unlink()
    else:
        path.write_bytes(path.read_bytes().replace(b"this week", b"that week"))


@pytest.mark.parametrize("is_missing", [False, True])
def test_corrupt_snapshot_discards_all_jobs(directory, is_control, is_missing):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        cluster.solve_named_job("deleted", 101)
        cluster.solve_named_job("this week", 102)
        # A `delete` causes a snapshot, which replaces the log file.
        data_directory = cluster.get_data_directory(1)
        inode = (data_directory / "log").stat().st_ino
        require_success(cluster.run_command("delete", "1"))
        wait_until(lambda: (data_directory / "log").stat().st_ino != inode, 60, "a snapshot")
        expected = cluster.list_jobs()

        # The second iteration needs the redundancy that the start in the first one has restored.
        for _ in range(2):
            cluster.stop_node(1)
            if not is_control:
                damage_snapshot(data_directory, is_missing)
            arguments = ["--data-dir", data_directory, "--solution", directory / "a.sol"]
            result = try_shunter("recover", *arguments)
            assert result.get("objective") == 102, describe_result("the solution of job 2", result)
            cluster.start_coordinator(1)
            cluster.wait_until_healthy()
            assert cluster.list_jobs() == expected
