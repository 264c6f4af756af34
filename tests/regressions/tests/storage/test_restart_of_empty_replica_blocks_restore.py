"""O7: a restore never completes if the empty replica that it has fenced restarts during its copy.

A limit on the file size stops that replica at its first blob. With --control, it has no limit.
"""

from support.base import describe_result, require_programs, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_restart_of_empty_replica_blocks_restore(directory, is_control):
    require_programs("prlimit")
    with Cluster(directory) as cluster:
        restored_id = cluster.bootstrap_cluster()["leader_id"]
        first_id, last_id = (index for index in cluster.replica_ids if index != restored_id)
        model_path = directory / "model.mps"
        options = ["--variables", 20000, "--output", model_path]
        require_success(run_shunter("generate", "rail", *options))
        cluster.submit_job(model_path, "--name", "in the backup")
        expected = cluster.list_jobs()
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        for replica_id in first_id, last_id:
            cluster.erase_disk(replica_id)

        data_directory = cluster.get_data_directory(restored_id)
        require_success(run_shunter("recover", "--data-dir", data_directory, "--restore"))
        cluster.start_coordinator(restored_id)
        if not is_control:
            cluster.start_coordinator(first_id, prefix=["prlimit", f"--fsize={1 << 20}"]).wait(60)
        for replica_id in first_id, last_id:
            cluster.start_coordinator(replica_id)
        wait_until(lambda: cluster.api.fetch_path(restored_id, "/readyz")[0] == 200, 60)
        actual = cluster.list_jobs()
        assert actual == expected, describe_result(
            expected, f"{actual}: {cluster.get_log_path(last_id).read_text().splitlines()[-1]}"
        )
