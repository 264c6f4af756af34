"""Restart the only worker of a job of 60,000 rows, and check that the tree search continues.

--control restarts the worker between `cancel` and `resume`, which starts a new run in the leader.
"""

import os
import random
import signal
import time

from support.cpu_time import wait_within_cpu_limit
from support.models import build_triangle_rows, write_lp
from support.up import UpCluster

SIDE_COUNT = 10000
#: 60 s on each of four cores.
CPU_SECONDS = 240


def write_model(directory):
    """The cover rows make the LP take a few seconds, and cuts on the triangles raise its bound by 6%. The equalities
    on u make the first solution hard to find, and those on v keep the gap open."""
    rng = random.Random(2)
    rows, columns, slacks = build_triangle_rows(30, 90, 5)
    start = {**dict.fromkeys(columns, 0), **slacks, "waiver": 1}
    costs = [f"5000 {name}" for name in [*slacks, "waiver"]]
    for index in range(2 * SIDE_COUNT):
        costs.append(f"{rng.randint(40, 60)} c{index}")
        start[f"c{index}"] = int(index < SIDE_COUNT)
    for index in range(SIDE_COUNT):
        rows += [
            f"cover{index}_{other}: c{index} + c{SIDE_COUNT + other} >= 1"
            for other in rng.sample(range(SIDE_COUNT), 6)
        ]
    start.update({f"u{index}": rng.randint(0, 1) for index in range(60)})
    start.update({f"v{index}": 0 for index in range(60)})
    for row in range(8):
        weights = [rng.randint(1, 99) for _ in range(60)]
        side = sum(weight * start[f"u{index}"] for index, weight in enumerate(weights))
        rows.append(
            f"split_u{row}: "
            + " + ".join(f"{weight} u{index}" for index, weight in enumerate(weights))
            + f" = {side}"
        )
        weights = [rng.randint(1, 99) for _ in range(60)]
        terms, side = (
            " + ".join(f"{weight} v{index}" for index, weight in enumerate(weights)),
            sum(weights) // 2,
        )
        rows.append(f"split_v{row}: {terms} + {side} waiver = {side}")
    write_lp(directory / "model.lp", costs, rows, start)
    (directory / "start.sol").write_text(
        "".join(f"{name} {value}\n" for name, value in start.items())
    )


def test_replaced_worker_never_searches(directory, is_control):
    write_model(directory)
    with UpCluster(
        directory / "cluster", "--replicas", 1, "--workers", 1, "--threads", 6
    ) as cluster:
        job_id = cluster.run_command("submit", directory / "model.lp", "--time-limit", 3600)[
            "job_id"
        ]
        # The first worker has to finish its root LP before the job has a solution.
        time.sleep(20)
        cluster.run_command("update", job_id, "--start", directory / "start.sol")
        status = cluster.poll_status(job_id, lambda status: status["node_count"] > 0, 600)
        assert status["node_count"] > 0, f"no tree search within 600 s: {status}"
        worker = next(node for node in cluster.nodes if node["role"] == "worker")
        os.kill(worker["pid"], signal.SIGTERM)
        cluster.poll_status(job_id, lambda status: status["worker_count"] == 0, 120)
        if is_control:
            cluster.run_command("cancel", job_id)
            cluster.run_command("resume", job_id)
        before = cluster.run_command("status", job_id)
        cluster.start_process("worker", worker["argv"], worker["log_file"])

        def has_progress(status):
            return status["node_count"] > before["node_count"] or status["status"] == "optimal"

        wait_within_cpu_limit(
            lambda: has_progress(cluster.run_command("status", job_id)),
            [cluster.processes["worker"]],
            CPU_SECONDS,
        )
        after = cluster.run_command("status", job_id)
        assert after["worker_count"] == 1, f"the new worker did not join: {after}"
    assert has_progress(after), (
        f"expected node_count > {before['node_count']} after the restart; actual {after['node_count']} after "
        f"{after['elapsed_seconds'] - before['elapsed_seconds']:.0f} s, status={after['status']}, open_node_count={after['open_node_count']}"
    )
