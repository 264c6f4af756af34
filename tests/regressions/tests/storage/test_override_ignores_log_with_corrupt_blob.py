"""R9: an override discards the most recent answering log if one old blob on that disk is corrupt.

With --control, no blob is corrupt.
"""

import signal

from support.base import describe_result, require
from support.cluster import Cluster
from support.commands import run_shunter


def test_override_ignores_log_with_corrupt_blob(directory, is_control):
    with Cluster(directory) as cluster:
        dead_id = cluster.bootstrap_cluster()["leader_id"]
        current_id, lagging_id = (index for index in cluster.replica_ids if index != dead_id)
        cluster.start_worker()
        cluster.solve_named_job("last week", 101)
        old_blob_path = min(cluster.get_data_directory(dead_id).glob("blob-*"))
        cluster.wait_until_healthy()
        cluster.stop_node(lagging_id)
        intact_path = cluster.get_data_directory(lagging_id) / old_blob_path.name
        require(intact_path.exists(), f"replica {lagging_id} lacks {old_blob_path.name}")
        cluster.solve_named_job("this week", 202)
        expected = cluster.list_jobs()
        for replica_id in dead_id, current_id:
            cluster.stop_node(replica_id, signal.SIGKILL)

        current_directory = cluster.get_data_directory(current_id)
        if not is_control:
            data = bytearray(old_blob_path.read_bytes())
            data[len(data) // 2] ^= 1
            (current_directory / old_blob_path.name).write_bytes(data)
        stored_jobs = run_shunter("recover", "--data-dir", current_directory)["jobs"]
        require(len(stored_jobs) == 2, f"`recover` lists {len(stored_jobs)} jobs, expected 2")

        cluster.start_coordinator(current_id)
        cluster.force_recovery(lagging_id)
        cluster.start_coordinator(lagging_id)
        cluster.wait_until_healthy([current_id, lagging_id])
        actual = cluster.list_jobs()
        assert actual == expected, describe_result(expected, actual)
