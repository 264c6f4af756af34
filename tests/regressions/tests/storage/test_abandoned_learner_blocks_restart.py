"""After a failed `replica add`, a restart of the three intact voters never ends the barrier."""

import signal
import time

from support.base import SetupError, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter


def test_abandoned_learner_blocks_restart(directory, is_control):
    model = directory / "model.mps"
    require_success(run_shunter("generate", "rail", "--variables", 20000, "--output", model))
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        cluster.submit_job(model, "--name", "week")
        address = cluster.get_address(4)
        # The new machine's disk cannot hold the model, so its replica stops during the copy.
        cluster.start_coordinator(4, "--advertise", address, prefix=["prlimit", "--fsize=200000"])
        wait_until(
            lambda: cluster.api.send_request(4, "GET", "/healthz")[0] == 200, 10, "replica 4"
        )
        if not is_control:
            arguments = ["replica", "add", "--id", 4, "--address", address]
            if cluster.try_command(*arguments, timeout_seconds=5)["exit_code"] == 0:
                raise SetupError("replica add succeeded")
        cluster.stop_node(4, signal.SIGKILL)
        time.sleep(3)
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        wait_until(lambda: cluster.try_command("jobs")["exit_code"] == 0, 20)
        result = cluster.try_command("jobs")
        actual = (
            result.get("message", "").rpartition("\n")[2].strip() or f"{len(result['jobs'])} job"
        )
        assert len(result.get("jobs", [])) == 1, (
            f"expected 1 job from 3 of 3 voters; actual {actual}"
        )
