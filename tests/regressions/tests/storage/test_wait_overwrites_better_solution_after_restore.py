"""A `wait --solution FILE` that runs through a restore replaces FILE with the backup's worse solution.

With --control, the coordinator is restarted with its own disk instead.
"""

import shutil
import signal
import time

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success

MODEL = "Minimize\n obj: duty_count\nSubject To\n c: duty_count >= 7\nGeneral\n duty_count\nEnd\n"


def read_objective(path):
    lines = path.read_text().splitlines() if path.exists() else []
    return next((float(line.split()[1]) for line in lines if line.startswith("=obj=")), None)


def test_wait_overwrites_better_solution_after_restore(directory, is_control):
    model, start, plan = (directory / name for name in ("model.lp", "start.sol", "plan.sol"))
    model.write_text(MODEL)
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        # Starts stand for the improvements of a long job, so that no worker is needed.
        start.write_text("duty_count 100\n")
        job_id = cluster.submit_job(model, "--start", start)
        cluster.stop_node(1)
        shutil.copytree(cluster.get_data_directory(1), directory / "backup")
        cluster.start_coordinator(1)
        start.write_text("duty_count 20\n")
        require_success(cluster.run_command("update", job_id, "--start", start))
        cluster.start_node("wait", "wait", job_id, "--solution", plan)
        wait_until(lambda: read_objective(plan) == 20, 20, "the solution file")

        cluster.stop_node(1, signal.SIGKILL)
        if not is_control:
            cluster.erase_disk(1)
            shutil.copytree(directory / "backup", cluster.get_data_directory(1))
            cluster.force_recovery(1)
        cluster.start_coordinator(1)
        cluster.wait_until_healthy()
        time.sleep(3)
        actual = read_objective(plan)
        assert actual == 20, f"expected the objective 20.0 in the solution file, actual {actual}"
