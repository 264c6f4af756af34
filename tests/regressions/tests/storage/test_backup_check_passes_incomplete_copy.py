"""O7: the documented check of a backup, `recover --data-dir COPY`, lists the latest job and reports no
damage for a copy that ended inside `log`. Only `recover --restore` refuses it, when the disks are lost.
If the copy went over an earlier backup, that command accepts it too.

With --control, the copy is complete.
"""

import shutil
import signal

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter, try_shunter


@pytest.mark.parametrize("case", ["full_backup_disk", "killed_follower", "earlier_backup"])
def test_backup_check_passes_incomplete_copy(directory, is_control, case):
    model_path, backup = directory / "model.mps", directory / "backup"
    require_success(run_shunter("generate", "rail", "--variables", 3000, "--output", model_path))
    stop_signal = signal.SIGKILL if case == "killed_follower" else signal.SIGTERM
    with Cluster(directory) as cluster:
        follower_id = min({1, 2, 3} - {cluster.bootstrap_cluster()["leader_id"]})
        log_path = cluster.get_data_directory(follower_id) / "log"

        def has_no_lag():
            replicas = cluster.wait_until_healthy()["replicas"]
            return all(replica["lag_entry_count"] == 0 for replica in replicas)

        cluster.stop_node(follower_id)
        earlier_log_end = log_path.with_name("log-end").read_bytes()
        cluster.start_coordinator(follower_id)
        cluster.wait_until_healthy()
        cluster.submit_job(model_path)
        wait_until(has_no_lag, 30, "the replication of the job")
        cut_bytes = log_path.stat().st_size + 3
        cluster.start_worker()
        wait_until(lambda: cluster.try_command("status", 1).get("objective"), 60, "a solution")
        cluster.stop_node("worker")
        wait_until(has_no_lag, 30, "the replication of the solution")
        cluster.stop_node(follower_id, stop_signal)
        shutil.copytree(log_path.parent, backup)
    if not is_control:
        (backup / "log").write_bytes(log_path.read_bytes()[:cut_bytes])
        # A full disk leaves the later files empty. A copy over an earlier backup leaves its files.
        if case != "killed_follower":
            (backup / "log-end").write_bytes(earlier_log_end if case == "earlier_backup" else b"")
    check = try_shunter("recover", "--data-dir", backup)
    is_reported = check["exit_code"] != 0 or len(check["notices"]) > 1
    is_refused = try_shunter("recover", "--data-dir", backup, "--restore")["exit_code"] != 0
    jobs = [(job["job_id"], job["objective"]) for job in check.get("jobs", [])]
    assert is_reported == is_refused != is_control, describe_result(
        f"a notice of damage (refused by --restore: {is_refused})", (jobs, check.get("notices"))
    )
