"""A job on a cluster's only thread gets another plan with the same seed after an earlier restart of the idle worker.

With --control, the worker keeps running between the jobs.
"""

from support.base import describe_result, require, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter

RUN_COUNT = 4


def test_worker_restart_changes_one_thread_result(directory, is_control):
    model_path, plan_path = directory / "model.mps", directory / "plan.sol"
    run_shunter(
        "generate",
        "rail",
        "--variables",
        1000,
        "--seed",
        20,
        "--output",
        model_path,
        timeout_seconds=50,
    )
    results = []
    with Cluster(directory, 1, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        [worker] = cluster.start_workers(1)
        for _ in range(RUN_COUNT):
            job = require_success(
                cluster.run_command(
                    "solve", model_path, "--seed", 7, "--gap", 0.03, "--solution", plan_path
                )
            )
            require(job["status"] in ("optimal", "gap_limit"), f"status is {job['status']}")
            results.append(
                (job["objective"], job["bound"], job["node_count"], plan_path.read_text())
            )
            if not is_control:
                worker.terminate()
                worker.wait(30)
                wait_until(
                    lambda: cluster.api.get_json("/v1/cluster")["worker_count"] == 0,
                    30,
                    "the worker to leave",
                )
                [worker] = cluster.start_workers(1)
    assert len(set(results)) == 1, describe_result(
        "one result for seed 7", [result[:-1] for result in results]
    )
