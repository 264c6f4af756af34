"""O14: after the refusal that says "remove jobs with `shunter delete`", `delete` frees the space.

The refused submit has the model of job 1 and a start. The leader then treats that model as not
committed, and keeps it after the `delete` of job 1. The next submit fits only on the followers, and
stops the leader. With --control, the refused submit has another model.
"""

from support.base import (
    describe_result,
    limit_free_space,
    mount_tmpfs,
    require,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.commands import require_success

INDICES = range(100_000)


def write_model(directory, demand):
    path, terms = directory / f"model-{demand}.lp", "".join(f" + d{index}\n" for index in INDICES)
    path.write_text(f"Minimize\n cost:\n{terms}Subject To\n c: d0 >= {demand}\nEnd\n")
    return path


def test_refused_replan_retains_deleted_model(request, directory, is_control):
    if rerun_in_mount_namespace(request, directory):
        return
    start_path = directory / "start.sol"
    start_path.write_text("".join(f"d{index} 7.{index}3\n" for index in INDICES))
    with Cluster(directory) as cluster:
        paths = {index: cluster.get_data_directory(index) for index in cluster.replica_ids}
        for path in paths.values():
            mount_tmpfs(request, path, 200)
        leader_id = cluster.bootstrap_cluster()["leader_id"]
        job = require_success(cluster.run_command("submit", write_model(directory, 1)))

        def list_replicas_with_model():
            return [i for i in paths if (paths[i] / f"blob-{job['model']['hash']}").exists()]

        wait_until(lambda: len(list_replicas_with_model()) == 3, 20, "the model")
        for path in paths.values():
            wait_until((path / "space-reserve").exists, 20, "a reserve")
            limit_free_space(path, 400 << 10)
        model_path = write_model(directory, 2 if is_control else 1)
        refusal = cluster.try_command("submit", model_path, "--start", start_path)
        require("too full" in refusal.get("message", ""), f"the submit was not refused: {refusal}")
        require_success(cluster.run_command("cancel", job["job_id"]))
        require_success(cluster.run_command("delete", job["job_id"]))
        wait_until(lambda: not list_replicas_with_model(), 45)
        retaining_ids = list_replicas_with_model()
        result = cluster.try_command("submit", write_model(directory, 3))
        exited_ids = cluster.list_exited_replicas()
        assert not retaining_ids and not exited_ids and "job_id" in result, describe_result(
            "no copy of the deleted model, a new job, and three running replicas",
            f"copies on {retaining_ids} with leader {leader_id}; replicas {exited_ids} have exited; "
            f"the submit returned {result.get('job_id') or result}",
        )
