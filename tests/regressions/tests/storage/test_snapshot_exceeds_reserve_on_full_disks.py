"""R25, R27: on full disks, the snapshot of a long queue exceeds the reserve, and stops each replica.

With --control, the queue is short.
"""

from concurrent.futures import ThreadPoolExecutor

from support.base import rerun_in_mount_namespace, wait_until
from support.cluster import Cluster
from support.full_disks import mount_replica_disks, restart_on_full_disks, wait_for_reserves

MODEL = "Minimize\n obj: x\nSubject To\n c: x >= {}\nEnd\n"


def test_snapshot_exceeds_reserve_on_full_disks(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory, replica_count=1) as cluster:
        mount_replica_disks(request, cluster, 64)
        cluster.bootstrap_cluster()
        job_id = cluster.submit_job(cluster.write_file("model.lp", MODEL.format(2)))
        (blob,) = cluster.get_data_directory(1).glob("blob-*")
        with ThreadPoolExecutor(4) as executor:
            names = map(str, range(100 if is_control else 3000))
            list(executor.map(lambda name: cluster.api.submit_job(1, name, MODEL.format(1)), names))
        wait_for_reserves(cluster)
        restart_on_full_disks(cluster)
        for command in "cancel", "delete":
            assert cluster.run_command(command, job_id)["exit_code"] == 0
        assert wait_until(lambda: cluster.list_exited_replicas() or not blob.exists(), 60)
        assert not cluster.list_exited_replicas()
