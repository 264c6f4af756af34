"""A job with costs in cents reaches its final bound before it has the optimal solution.

--control states the same costs as integers.
"""

import random

import pytest

from support.base import describe_result, wait_until
from support.cluster import Cluster

COLUMN_COUNT, EQUATION_COUNT = 60, 6


def create_model(seed, cost_divisor):
    """Returns a market split model whose LP bound is its optimum, and an optimal solution.

    The search cannot find a solution within the duration of the test.
    """
    rng = random.Random(seed)
    point = [rng.randint(0, 1) for _ in range(COLUMN_COUNT)]
    costs = [rng.randint(100, 9999) for _ in point]

    def format_terms(values):
        return " + ".join(f"{value} duty_{index}" for index, value in enumerate(values))

    def format_row(name, values, sense):
        side = sum(value * is_used for value, is_used in zip(values, point, strict=True))
        return f" {name}: {format_terms(values)} {sense} {side}"

    lines = ["Minimize", f" cost: {format_terms(cost / cost_divisor for cost in costs)}"]
    lines += ["Subject To", format_row("demand", costs, ">=")]
    for row in range(EQUATION_COUNT):
        lines.append(format_row(f"split_{row}", [rng.randint(0, 999) for _ in point], "="))
    lines += ["Binaries", *(f" duty_{index}" for index in range(COLUMN_COUNT)), "End", ""]
    return "\n".join(lines), "".join(f"duty_{i} {value}\n" for i, value in enumerate(point))


@pytest.mark.parametrize("seed", [3, 4])
def test_bound_decreases_at_optimum(directory, is_control, seed):
    model, start = create_model(seed, 1 if is_control else 100)
    with Cluster(directory, 1, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        cluster.start_worker("a", "--name", "a")
        job_id = cluster.api.submit_job(1, "job", model)
        wait_until(lambda: cluster.api.get_job(1, job_id)["node_count"] > 0, 60, "the root bound")
        earlier_bound = cluster.api.get_job(1, job_id)["bound"]
        cluster.api.request_json(1, "PATCH", f"/v1/jobs/{job_id}", {"start": start})
        wait_until(lambda: cluster.api.get_job(1, job_id)["status"] == "optimal", 60, "the optimum")
        bound = cluster.api.get_job(1, job_id)["bound"]
        point = cluster.api.request_json(1, "GET", f"/v1/jobs/{job_id}/history")[1]["progress"][-1]
    assert bound >= earlier_bound, describe_result(f"a bound of at least {earlier_bound}", bound)
    assert point["bound"] <= point["objective"], describe_result("bound <= objective", point)
