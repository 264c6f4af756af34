"""J12, J4: a repeated submit gets its job, also on full disks.

The followers' disks fill twice under one leader, which takes a snapshot only the first time. The
second time its log exceeds 64 KiB, so the first repetition of a submit gets `no_quorum`. With
--control, the disks fill only once.
"""

from support.base import (
    describe_result,
    limit_free_space,
    mount_tmpfs,
    require,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.log_growth import grow_log

LOG_BYTES = 200 << 10


def test_second_full_disk_refuses_existing_job(request, directory, is_control):
    check_repeated_submit(request, directory, is_control, should_await_snapshot=True)


def test_submit_before_compaction_misses_existing_job(request, directory, is_control):
    check_repeated_submit(request, directory, is_control, should_await_snapshot=is_control)


def check_repeated_submit(request, directory, is_control, should_await_snapshot):
    if rerun_in_mount_namespace(request, directory):
        return
    model_path = directory / "model.lp"
    model_path.write_text("Minimize\n x\nSubject To\n c: x >= 3\nEnd\n")
    with Cluster(directory) as cluster:
        paths = {index: cluster.get_data_directory(index) for index in cluster.replica_ids}
        for path in paths.values():
            mount_tmpfs(request, path, 200)
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        leader_path = paths.pop(leader_id)
        job_id = cluster.submit_job(model_path, "--request-id", "week-12")

        def is_reason_reported(text):
            return text in (cluster.try_command("status", job_id).get("waiting_reason") or "")

        def fill_follower_disks():
            for replica_id, path in paths.items():
                wait_until((path / "space-reserve").exists, 20, "a reserve")
                cluster.stop_node(replica_id)
                limit_free_space(path, 512 << 10)
                cluster.start_coordinator(replica_id)
                wait_until(
                    lambda: cluster.api.fetch_path(replica_id, "/readyz")[0] == 200, 30, "a start"
                )
            wait_until(lambda: is_reason_reported("are full"), 20, "full disks")
            wait_until((leader_path / "snapshot-copy").exists, 20, "a snapshot")
            # The second time, that file is left from the first snapshot.
            if should_await_snapshot:
                wait_until(lambda: (leader_path / "log").stat().st_size < LOG_BYTES, 20)

        if not is_control:
            fill_follower_disks()
            for path in paths.values():
                limit_free_space(path, 100 << 20)
            wait_until(lambda: is_reason_reported("no workers are"), 20, "free space")
        grow_log(cluster, leader_id, job_id, LOG_BYTES)
        fill_follower_disks()
        require(cluster.wait_until_healthy()["leader_id"] == leader_id, "the leader has changed")
        result = cluster.try_command("submit", model_path, "--request-id", "week-12")
        assert result.get("job_id") == job_id, describe_result(f"job {job_id}", result)
