"""Interrupt a job that has built a tree, and check that the search continues from its open nodes.

The interruption is `cancel` and `resume`, or a kill and a restart of the worker.
--control does not interrupt the job.
"""

import os
import random
import signal
import time

import pytest

from support.models import write_lp
from support.up import UpCluster

NODE_COUNT, ARC_COUNT, SEED = 60, 300, 2
SEARCH_SECONDS, OBSERVATION_SECONDS, ATTEMPT_COUNT = 25, 10, 3


def write_model(path):
    """A network design with modular capacities. Cuts close most of its gap, and the tree does not end within minutes."""
    rng = random.Random(SEED)
    supplies = [rng.randint(-60, 60) for _ in range(NODE_COUNT - 1)]
    supplies.append(-sum(supplies))
    arcs = {(node, (node + 1) % NODE_COUNT) for node in range(NODE_COUNT)}
    while len(arcs) < ARC_COUNT:
        arcs.add(tuple(rng.sample(range(NODE_COUNT), 2)))
    costs, rows, modules, balances = [], [], [], [[] for _ in supplies]
    for index, (tail, head) in enumerate(sorted(arcs)):
        length = rng.randint(20, 40)
        costs += [
            f"{rng.randint(1, 9) / 10} f{index}",
            f"{length} a{index}",
            f"{2 * length} b{index}",
            f"{4 * length} c{index}",
        ]
        modules += [f"{name}{index}" for name in "abc"]
        rows.append(f"capacity{index}: f{index} - 13 a{index} - 47 b{index} - 300 c{index} <= 0")
        balances[tail].append(f"+ f{index}")
        balances[head].append(f"- f{index}")
    rows += [
        f"balance{node}: {' '.join(balances[node])} = {supply}"
        for node, supply in enumerate(supplies)
    ]
    write_lp(path, costs, rows, modules)


def interrupt_job(cluster, job_id, interruption):
    if interruption == "kill":
        worker = next(node for node in cluster.nodes if node["role"] == "worker")
        os.kill(worker["pid"], signal.SIGKILL)
        cluster.start_process("worker", worker["argv"], worker["log_file"])
        worker["pid"] = cluster.processes["worker"].pid
    else:
        cluster.run_command("cancel", job_id)
        cluster.run_command("resume", job_id)


@pytest.mark.parametrize("interruption", ["resume", "kill"])
def test_resume_discards_tree(directory, is_control, interruption):
    write_model(directory / "model.lp")
    with UpCluster(
        directory / "cluster", "--replicas", 1, "--workers", 1, "--threads", 4
    ) as cluster:
        job_id = cluster.run_command("submit", directory / "model.lp", "--time-limit", 3600)[
            "job_id"
        ]
        time.sleep(SEARCH_SECONDS)
        changes = []
        for _ in range(ATTEMPT_COUNT):
            before = cluster.poll_status(
                job_id, lambda status: status["open_node_count"] >= 100, 600
            )
            assert before["status"] == "running" and before["open_node_count"] >= 100, (
                f"expected a tree of 100 open nodes: {before}"
            )
            if not is_control:
                interrupt_job(cluster, job_id, interruption)

            def is_discarded(status):
                return (
                    status["status"] == "running"
                    and status["open_node_count"] < 0.25 * before["open_node_count"]
                )

            after = cluster.poll_status(job_id, is_discarded, OBSERVATION_SECONDS)
            changes.append(
                f"{before['open_node_count']} -> {after['open_node_count']} (gap {before['gap']:.4f} -> {after['gap']:.4f})"
            )
            # A stronger root justifies an occasional restart, so only a restart after each interruption counts.
            if not is_discarded(after):
                break
    assert not (is_discarded(after)), (
        f"expected the open nodes to stay; actual {', '.join(changes)}"
    )
