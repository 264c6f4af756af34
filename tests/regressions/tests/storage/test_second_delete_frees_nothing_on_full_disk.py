"""docs/operations/replication.md: on full disks, `delete` frees the files of a job, also after an earlier `delete`.

With --control, the queue is short, so that the margin of the reserve holds a snapshot.
"""

from concurrent.futures import ThreadPoolExecutor

from support.base import rerun_in_mount_namespace, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.full_disks import mount_replica_disks, restart_on_full_disks, wait_for_reserves

MODEL = "Minimize\n obj: x\nSubject To\n c: x >= {}\nEnd\n"
#: The snapshot is due 5 s after a `delete`.
RELEASE_TIMEOUT_SECONDS = 13


def test_second_delete_frees_nothing_on_full_disk(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    with Cluster(directory, replica_count=1) as cluster:
        mount_replica_disks(request, cluster, 32)
        cluster.bootstrap_cluster()
        data_directory, blobs = cluster.get_data_directory(1), {}
        for side in 2, 3:
            job_id = cluster.submit_job(cluster.write_file("model.lp", MODEL.format(side)))
            (blobs[job_id],) = set(data_directory.glob("blob-*")) - set(blobs.values())
        with ThreadPoolExecutor(4) as executor:
            names = map(str, range(100 if is_control else 1200))
            list(executor.map(lambda name: cluster.api.submit_job(1, name, MODEL.format(1)), names))
        wait_for_reserves(cluster)
        restart_on_full_disks(cluster)
        for timeout_seconds, (job_id, blob) in zip(
            (60, 60 if is_control else RELEASE_TIMEOUT_SECONDS), blobs.items(), strict=True
        ):
            for command in "cancel", "delete":
                require_success(cluster.run_command(command, job_id))
            is_removed = wait_until(lambda blob=blob: not blob.exists(), timeout_seconds)
            assert is_removed, f"the model of the deleted job {job_id} is still on the full disk"
