"""O7: a restore never completes if the unemptied replica that it has fenced restarts during its copy.

A limit on the file size stops that replica at its first blob. With --control, it has no limit.
"""

import shutil

from support.base import describe_result, require_programs, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter

FILE_SIZE_LIMIT = 1 << 20


def has_large_blob(data_directory):
    try:
        return any(path.stat().st_size > FILE_SIZE_LIMIT for path in data_directory.glob("blob-*"))
    except FileNotFoundError:
        return True


def check_restore(directory, is_control, is_emptied_later):
    require_programs("prlimit")
    with Cluster(directory) as cluster:
        restored_id = cluster.bootstrap_cluster()["leader_id"]
        first_id, last_id = (index for index in cluster.replica_ids if index != restored_id)
        model_path = directory / "model.mps"
        options = ["--variables", 20000, "--output", model_path]
        require_success(run_shunter("generate", "rail", *options))
        job_id = cluster.submit_job(model_path, "--name", "in the backup")
        expected, data_directory = cluster.list_jobs(), cluster.get_data_directory(restored_id)
        cluster.stop_node(restored_id)
        shutil.copytree(data_directory, directory / "backup")
        cluster.start_coordinator(restored_id)
        cluster.wait_until_healthy()
        for command in "cancel", "delete":
            require_success(cluster.run_command(command, job_id))
        first_directory = cluster.get_data_directory(first_id)
        # A restart ends the retention of an uploaded blob.
        cluster.stop_node(first_id)
        cluster.start_coordinator(first_id)
        wait_until(lambda: not has_large_blob(first_directory), 25, "the release of the model")
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        for replica_id in restored_id, last_id:
            cluster.erase_disk(replica_id)

        shutil.copytree(directory / "backup", data_directory)
        require_success(run_shunter("recover", "--data-dir", data_directory, "--restore"))
        cluster.start_coordinator(restored_id)
        if not is_control:
            prefix = ["prlimit", f"--fsize={FILE_SIZE_LIMIT}"]
            cluster.start_coordinator(first_id, prefix=prefix).wait(60)
        for replica_id in first_id, last_id:
            cluster.start_coordinator(replica_id)
        wait_until(lambda: cluster.api.fetch_path(restored_id, "/readyz")[0] == 200, 30)
        if is_emptied_later:
            cluster.stop_node(first_id)
            cluster.erase_disk(first_id)
            cluster.start_coordinator(first_id)
            cluster.wait_until_healthy(timeout_seconds=60)
        actual = cluster.list_jobs()
        assert actual == expected, describe_result(
            expected, f"{actual}: {cluster.get_log_path(last_id).read_text().splitlines()[-1]}"
        )


def test_restart_of_unemptied_replica_blocks_restore(directory, is_control):
    check_restore(directory, is_control, is_emptied_later=False)


def test_restore_continues_after_that_directory_is_emptied(directory, is_control):
    check_restore(directory, is_control, is_emptied_later=True)
