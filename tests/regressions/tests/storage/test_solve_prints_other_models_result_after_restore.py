"""A `solve --cluster` that is suspended during a restore returns the result of another model."""

import json
import shutil
import signal
import subprocess
import time

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success


def write_model(path, name, optimum):
    path.write_text(
        f"Minimize\n obj: {name}\nSubject To\n c: {name} >= {optimum}\nGeneral\n {name}\nEnd\n"
    )
    return path


def test_solve_prints_other_models_result_after_restore(directory, is_control):
    own_model = write_model(directory / "own.lp", "own", 100)
    other_model = write_model(directory / "other.lp", "other", 7)
    plan, backup = directory / "plan.sol", directory / "backup"
    with Cluster(directory) as cluster:
        follower_id = cluster.bootstrap_cluster()["leader_id"] % 3 + 1
        cluster.stop_node(follower_id)
        shutil.copytree(cluster.get_data_directory(follower_id), backup)
        cluster.start_coordinator(follower_id)
        cluster.wait_until_healthy()
        command = [cluster.binary, "--json", "--quiet", "solve", own_model, "--solution", plan]
        client = subprocess.Popen(
            [*command, "--cluster", cluster.config_path], stdout=subprocess.PIPE
        )
        cluster.processes["client"] = client
        wait_until(lambda: len(cluster.try_command("jobs").get("jobs", [])) == 1, 10, "the job")
        time.sleep(1)
        client.send_signal(signal.SIGSTOP)
        for replica_id in cluster.replica_ids:
            cluster.stop_node(replica_id)
        if not is_control:
            for replica_id in cluster.replica_ids:
                cluster.erase_disk(replica_id)
            shutil.copytree(backup, cluster.get_data_directory(follower_id))
            cluster.force_recovery(follower_id)
        for replica_id in cluster.replica_ids:
            cluster.start_coordinator(replica_id)
        cluster.wait_until_healthy()
        cluster.start_worker()
        require_success(cluster.run_command("solve", other_model))
        client.send_signal(signal.SIGCONT)
        result = json.loads(client.communicate(timeout=30)[0])
        plan_words = plan.read_text().split() if plan.exists() else []
        is_kept = "other" not in plan_words and (
            client.returncode != 0 or result["objective"] == 100
        )
        assert is_kept, (
            f"expected the objective 100 or an error; actual {result.get('status') or result.get('error')} "
            f"{result.get('objective')} with exit code {client.returncode}, and plan.sol has {plan_words}"
        )
