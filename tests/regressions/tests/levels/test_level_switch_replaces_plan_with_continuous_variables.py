"""docs/user/objectives.md, Plans: a level begins with the published plan as its incumbent.

The plan has rounding errors in its rows. Without an incumbent, the level would publish the first
solution of a worker. With --control, a stated penalty gives the model one level.
"""

import random

import pytest

from support.base import require
from support.cluster import Cluster
from support.level_jobs import wait_for_status, write_plan
from support.models import format_terms, write_lp

DEPOT_COUNT, CUSTOMER_COUNT = 30, 1000


def write_model(path):
    """Writes a facility location model with decimal coefficients, and returns a plan."""
    generator, depots = random.Random(1), range(DEPOT_COUNT)
    plan = {f"open_{depot}": 1 for depot in depots}
    costs, rows = [f"{generator.randrange(3000, 9000)} {name}" for name in plan], []
    binaries = list(plan)
    for customer in range(CUSTOMER_COUNT):
        names = [f"flow_{depot}_{customer}" for depot in depots]
        prices = [generator.randrange(1, 100) for _ in depots]
        yields, demand = (
            [generator.randrange(70, 99) / 100 for _ in depots],
            generator.randint(5, 35),
        )
        costs.append(format_terms(prices, names))
        rows.append(f"demand_{customer}: {format_terms(yields, names)} = {demand}")
        depot = min(depots, key=lambda depot: prices[depot] / yields[depot])
        plan[names[depot]] = demand / yields[depot]
    for depot in depots:
        names = [f"flow_{depot}_{customer}" for customer in range(CUSTOMER_COUNT)]
        weights = [generator.randrange(70, 130) / 100 for _ in names]
        rows.append(f"capacity_{depot}: {format_terms(weights, names)} - 2000 open_{depot} <= 0")
    write_lp(path, costs, rows, binaries)
    return plan


def test_level_switch_replaces_plan_with_continuous_variables(directory, is_control):
    model_path = directory / "model.lp"
    start_path = write_plan(directory / "start.sol", write_model(model_path))
    pattern = "demand_*=1000000" if is_control else "demand_*"
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        first = cluster.run_command(
            "submit", model_path, "--start", start_path, "--relax-rows", pattern
        )
        require(first["start"]["outcome"] == "accepted", first)
        job = wait_for_status(
            cluster,
            first["job_id"],
            lambda job: is_control or job["levels"][1]["is_current"],
            "the last level",
        )
        assert job["objective"] == pytest.approx(first["plan"]["true_cost"], rel=1e-9)
