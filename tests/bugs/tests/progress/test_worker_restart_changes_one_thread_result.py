"""A job on a cluster's only thread gets another plan with the same seed after an earlier restart of the idle worker.

With --control, the worker keeps running between the jobs.
"""

from support.base import describe_result, require, wait_until
from support.request_cluster import Cluster
from support.solves import run_shunter

RUN_COUNT = 4


def test_worker_restart_changes_one_thread_result(directory, is_control):
    model_path, plan_path = directory / "model.mps", directory / "plan.sol"
    run_shunter(
        directory, "generate", "rail", "--variables", 1000, "--seed", 20, "--output", model_path
    )
    results = []
    with Cluster(directory, 1) as cluster:
        cluster.start_replicas()
        [worker] = cluster.start_workers(1)
        for _ in range(RUN_COUNT):
            job = cluster.require_command(
                "solve", model_path, "--seed", 7, "--gap", 0.03, "--solution", plan_path
            )
            require(job["status"] in ("optimal", "gap_limit"), f"status is {job['status']}")
            results.append(
                (job["objective"], job["bound"], job["node_count"], plan_path.read_text())
            )
            if not is_control:
                worker.terminate()
                worker.wait(30)
                wait_until(
                    lambda: cluster.get_json("/v1/cluster")["worker_count"] == 0,
                    30,
                    "the worker to leave",
                )
                [worker] = cluster.start_workers(1)
    assert len(set(results)) == 1, describe_result(
        "one result for seed 7", [result[:-1] for result in results]
    )
