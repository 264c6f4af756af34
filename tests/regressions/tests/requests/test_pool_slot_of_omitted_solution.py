"""Solutions that reach `--min-distance` only by auxiliary columns push no other out of the pool.

With --control, the pool has a slot for each solution.
"""

import random

import pytest

from support.base import require, wait_until
from support.cluster import Cluster
from support.models import format_terms

MODEL = """Minimize
 100 n + 3 x + 2 y + z
Subject To
 r >= 10
{rows}
Bounds
 x <= 10
 y <= 10
 z <= 10
 r <= 10
Binary
 n {names}
General
 x y z
General Constraints
 top: r = MAX ( x , y , z )
End
"""
OPTIONS = ["--min-distance=3"]
OPTIONS += [f"--set={prefix}.*=off" for prefix in ("heuristic", "improve", "task")]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the distance counts the selectors of MAX"
)
def test_pool_slot_of_omitted_solution(directory, is_control):
    # The search finds no point of these equations, so the starts are the only incumbents.
    generator, rows = random.Random(0), []
    planted = {f"item{index}": generator.randrange(2) for index in range(110)}
    for _ in range(12):
        weights = [generator.randrange(1, 100) for _ in planted]
        side = sum(weight * value for weight, value in zip(weights, planted.values(), strict=True))
        rows.append(f" {format_terms(weights, list(planted))} = {side}")
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        model_path = cluster.write_file(
            "model.lp", MODEL.format(rows="\n".join(rows), names=" ".join(planted))
        )
        job_id = cluster.submit_job(model_path, "--pool-size", 4 if is_control else 2, *OPTIONS)

        def list_objectives():
            solutions = cluster.run_command("pool", job_id)["solutions"]
            return [solution["objective"] for solution in solutions]

        # The last three differ in two variables, and in two selectors.
        for count, term, objective in [(1, "x", 133), (0, "x", 30), (0, "y", 20), (0, "z", 10)]:
            values = planted | dict.fromkeys("xyz", count) | {"n": count, "r": 10, term: 10}
            text = "".join(f"{name} {value}\n" for name, value in values.items())
            cluster.run_command("update", job_id, "--start", cluster.write_file("start.sol", text))
            wait_until(lambda best=objective: min(list_objectives(), default=999) <= best, 10)
            require(list_objectives()[:1] == [objective], f"the pool is {list_objectives()}")
        assert list_objectives() == [10, 133]
