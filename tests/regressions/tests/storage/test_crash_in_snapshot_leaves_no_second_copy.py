"""R12: `snapshot-copy` is replaced while the log still names the previous snapshot."""

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success


def test_crash_in_snapshot_leaves_no_second_copy(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        model = cluster.write_file("model.lp", "Minimize\n obj: x\nSubject To\n c: x >= 1\nEnd\n")
        job_id = cluster.submit_job(model)
        log, copy = (cluster.get_data_directory(1) / name for name in ["log", "snapshot-copy"])
        with log.open() as earlier_log:
            for command in "cancel", "delete":
                require_success(cluster.run_command(command, job_id))
            wait_until(copy.exists, 60, "a snapshot", interval_seconds=0)
            cluster.kill_node(1)
            assert not log.samefile(f"/proc/self/fd/{earlier_log.fileno()}")
