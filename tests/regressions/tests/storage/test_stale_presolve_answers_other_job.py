"""A paused worker commits the presolve result of a lost job to the new job with the same id.

With --control, the paused worker is killed instead of continued.
"""

import signal
import time

from support.base import SetupError, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter

OPTIMUM = 7


def test_stale_presolve_answers_other_job(directory, is_control):
    lost_model, new_model = directory / "lost.mps", directory / "new.lp"
    require_success(run_shunter("generate", "rail", "--variables", 40000, "--output", lost_model))
    new_model.write_text(f"Minimize\n obj: x\nSubject To\n c: x >= {OPTIMUM}\nGeneral\n x\nEnd\n")
    with Cluster(directory) as cluster:
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        forced_id, other_id = (index for index in cluster.replica_ids if index != leader_id)
        cluster.stop_node(forced_id)
        cluster.submit_job(lost_model)
        cluster.start_worker("paused")
        cache = directory / "cache-paused"
        wait_until(lambda: list(cache.glob("*.blob")), 20, "the model download", 0.005)
        time.sleep(0.05)
        cluster.send_signal("paused", signal.SIGSTOP)
        if "committed the presolved model" in cluster.get_log_path(leader_id).read_text():
            raise SetupError("presolve ended before the worker was paused")

        for replica_id in leader_id, other_id:
            cluster.stop_node(replica_id, signal.SIGKILL)
            cluster.erase_disk(replica_id)
        cluster.force_recovery(forced_id)
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()

        # The first job is lost, as documented, and this one gets its id.
        job_id = cluster.submit_job(new_model)
        if is_control:
            cluster.stop_node("paused", signal.SIGKILL)
            cluster.start_worker("new")
        else:
            cluster.send_signal("paused", signal.SIGCONT)

        def get_decided_status():
            job = require_success(cluster.run_command("status", job_id))
            is_decided = job["status"] != "running" or (job["bound"] or 0) > OPTIMUM
            return job if is_decided else None

        job = wait_until(get_decided_status, 25)
        if not job:
            cluster.start_worker("new")
            job = wait_until(get_decided_status, 15) or cluster.try_command("status", job_id)
        actual = job["status"], job["objective"], job["bound"]
        expected = "optimal", OPTIMUM, OPTIMUM
        assert actual == expected, (
            f"expected (status, objective, bound) {expected}, actual {actual}"
        )
