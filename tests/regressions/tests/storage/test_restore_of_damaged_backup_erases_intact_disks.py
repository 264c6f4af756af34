"""O7: a restore from a corrupt or incomplete backup erases the intact disks of the other replicas.

With --control, the backup is intact.
"""

import shutil
import signal

import pytest

from support.base import SOURCE_DIRECTORY, describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter, try_shunter

FILE_HEADER_BYTES, FRAME_HEADER_BYTES = 40, 16


def find_frame_offset(log, content):
    """Returns the offset of the frame of `log` that holds the first occurrence of `content`."""
    end = FILE_HEADER_BYTES
    while end <= log.index(content):
        start = end
        end += FRAME_HEADER_BYTES + int.from_bytes(log[start : start + 8], "little")
    return start


def damage_backup(backup, kind):
    log = (backup / "log").read_bytes()
    offset = find_frame_offset(log, b"this week")
    if kind == "missing_blobs":
        for path in backup.glob("blob-*"):
            path.unlink()
    elif kind == "corrupt_log":
        (backup / "log").write_bytes(log.replace(b"this week", b"that week"))
    else:
        (backup / "log").write_bytes(log[: offset + (5 if kind == "partial_frame" else 0)])
    if kind == "interrupted_copy":
        (backup / "log-end").unlink()
    elif kind == "empty_log_end":
        (backup / "log-end").write_bytes(b"")


def store_jobs(cluster, signal_number):
    """Solves two jobs, stops all replicas with `signal_number`, and returns the jobs."""
    cluster.bootstrap_cluster()
    cluster.start_worker()
    cluster.solve_named_job("last week", 101)
    cluster.solve_named_job("this week", 102)
    jobs = cluster.list_jobs()
    wait_until(
        lambda: all(r["lag_entry_count"] == 0 for r in cluster.wait_until_healthy()["replicas"]),
        20,
        "replicas without lag",
    )
    for replica_id in cluster.replica_ids:
        cluster.stop_node(replica_id, signal_number)
    return jobs


def assert_jobs_are_intact(cluster, expected):
    cluster.wait_until_healthy()
    actual = cluster.list_jobs()
    assert actual == expected, describe_result(expected, actual)
    result = cluster.try_command("solution", "2", "--solution", cluster.directory / "a.sol")
    assert result.get("objective") == 102, result


@pytest.mark.parametrize(
    ("kind", "signal_number"),
    [
        ("corrupt_log", signal.SIGKILL),
        ("missing_blobs", signal.SIGKILL),
        ("partial_frame", signal.SIGKILL),
        ("interrupted_copy", signal.SIGKILL),
        ("missing_frames", signal.SIGTERM),
        ("missing_frames", signal.SIGKILL),
        ("empty_log_end", signal.SIGTERM),
    ],
)
def test_restore_of_damaged_backup_erases_intact_disks(directory, is_control, kind, signal_number):
    with Cluster(directory) as cluster:
        expected, backup = store_jobs(cluster, signal_number), cluster.get_data_directory(1)
        if not is_control:
            damage_backup(backup, kind)
        result = try_shunter("recover", "--data-dir", backup, "--restore")
        if result["exit_code"] == 0:
            cluster.erase_disk(2)
        for replica_id in 1, 2:
            cluster.start_coordinator(replica_id)
        if result["exit_code"] == 0:
            cluster.wait_until_healthy([1, 2])
        cluster.start_coordinator(3)
        assert_jobs_are_intact(cluster, expected)
        assert is_control or "incomplete" in result["message"], result


def test_backup_that_is_damaged_after_the_command_is_not_restored(directory):
    with Cluster(directory) as cluster:
        expected, backup = store_jobs(cluster, signal.SIGTERM), cluster.get_data_directory(1)
        require_success(run_shunter("recover", "--data-dir", backup, "--restore"))
        damage_backup(backup, "corrupt_log")
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        wait_until(lambda: cluster.list_exited_replicas() or cluster.get_healthy_status(), 60)
        assert cluster.list_exited_replicas() == [1], cluster.list_jobs()
        assert "incomplete" in cluster.get_log_path(1).read_text()
        cluster.force_recovery(1)
        cluster.start_coordinator(1)
        assert_jobs_are_intact(cluster, expected)


def test_backup_with_both_snapshot_copies_damaged_is_not_restored(directory):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        cluster.solve_named_job("last week", 101)
        cluster.solve_named_job("this week", 102)
        backup = cluster.get_data_directory(1)
        inode = (backup / "log").stat().st_ino
        require_success(cluster.run_command("delete", "1"))
        wait_until(lambda: (backup / "log").stat().st_ino != inode, 60, "a snapshot")
        copy_path = backup / "snapshot-copy"
        # The copy follows the rewrite of the log, and a stop does not wait for it.
        wait_until(lambda: copy_path.exists() and copy_path.stat().st_size, 60, "its second copy")
        cluster.stop_node(1)
        snapshot = copy_path.read_bytes()
        copies = [path for path in backup.iterdir() if path.read_bytes() == snapshot]
        assert len(copies) == 2
        for path in copies:
            path.write_bytes(snapshot[:-1])
        result = try_shunter("recover", "--data-dir", backup, "--restore")
        assert result["exit_code"] != 0 and "damaged" in result["message"], result


def test_format_3_backup_cut_between_frames_is_restored(directory):
    backup = directory / "backup"
    shutil.copytree(SOURCE_DIRECTORY / "crates/cli/tests/data/cluster-format-3/replica-1", backup)
    job = require_success(run_shunter("recover", "--data-dir", backup))["jobs"][-1]
    log = (backup / "log").read_bytes()
    (backup / "log").write_bytes(
        log[: find_frame_offset(log, job["options"]["request_id"].encode())]
    )
    result = try_shunter("recover", "--data-dir", backup, "--restore")
    assert result["exit_code"] != 0, describe_result("a refusal", result["jobs"])


def test_backup_without_log_end_is_restored_after_a_confirmation(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        cluster.solve_named_job("acknowledged", 101)
        expected = cluster.list_jobs()
        cluster.stop_node(1)
        backup = cluster.get_data_directory(1)
        command = ["recover", "--data-dir", backup, "--restore"]
        (backup / "log-end").write_bytes(b"")
        assert try_shunter(*command, "--confirm-complete")["exit_code"] != 0
        (backup / "log-end").unlink()
        assert "--confirm-complete" in try_shunter(*command)["message"]
        require_success(run_shunter(*command, "--confirm-complete"))
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        assert cluster.list_jobs() == expected
