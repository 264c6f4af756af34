"""A15: `--cutoff` admits a start whose objective is between two points of the objective lattice."""

import random

import pytest

from support.base import require, wait_until
from support.cluster import Cluster
from support.commands import require_success

ITEM_COUNT = 60


def write_model(directory):
    """Writes a market split problem that no search solves, and returns its planted point, which needs 7 hours."""
    generator, rows = random.Random(1), []
    point = {f"x{index}": generator.randint(0, 1) for index in range(ITEM_COUNT)}
    for _ in range(8):
        weights = {name: generator.randint(0, 99) for name in point}
        terms = " + ".join(f"{weight} {name}" for name, weight in weights.items())
        rows.append(f"{terms} = {sum(weights[name] * point[name] for name in point)}")
    for index in range(2):
        names = list(point)[index::2]
        rows.append(f"{' + '.join(names)} - overtime <= {sum(map(point.get, names)) - 7}")
    lines = ["Minimize", " 100 overtime", "Subject To", *rows, "Binaries", " ".join(point), "End"]
    (directory / "model.lp").write_text("\n".join(lines))
    return "".join(f"{name} {value}\n" for name, value in point.items())


@pytest.mark.parametrize(("overtime", "expected"), [(7.5, 750), (7.6, None)])
def test_start_after_presolve(directory, overtime, expected):
    with Cluster(directory, replica_count=1) as cluster:
        start = cluster.write_file("plan.sol", f"{write_model(directory)}overtime {overtime}\n")
        cluster.bootstrap_cluster()
        cluster.start_worker()
        job_id = cluster.submit_job(directory / "model.lp", "--cutoff", 750)
        wait_until(
            lambda: cluster.run_command("status", job_id)["node_count"] > 0, 120, "the search"
        )
        cluster.kill_node("worker")
        require(cluster.run_command("status", job_id)["objective"] is None, "the search was lucky")
        require_success(cluster.run_command("update", job_id, "--start", start))
        assert cluster.run_command("status", job_id)["objective"] == expected
