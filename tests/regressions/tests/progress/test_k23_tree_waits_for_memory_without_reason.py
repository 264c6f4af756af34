"""docs/operations/sizing.md: `waiting_reason` has the figures while the tree waits for memory."""

import random

from support.base import wait_until
from support.cluster import Cluster

PRODUCT_COUNT, PLANT_COUNT, SCENARIO_COUNT = 100, 10, 4200


def write_model(path):
    generator, products, plants = random.Random(1), range(PRODUCT_COUNT), range(PLANT_COUNT)
    profits = " ".join(f"+ {generator.randint(50, 100)} x{product}" for product in products)
    charges = " ".join(f"- {generator.randint(150, 300)} y{plant}" for plant in plants)
    lines = ["Maximize", f" profit: {profits} {charges}", "Subject To"]
    for scenario in range(SCENARIO_COUNT):
        terms = " + ".join(f"{generator.randint(1, 99)} x{product}" for product in products)
        capacity = (1500 if scenario < 10 else 9000) + generator.randint(0, 100)
        lines.append(f" s{scenario}: {terms} <= {capacity}")
    lines += [f" link{index}: x{index} - 5 y{index % PLANT_COUNT} <= 0" for index in products]
    path.write_text("\n".join([*lines, "Binaries", *(f"y{plant}" for plant in plants), "End", ""]))
    return path


def test_k23_tree_waits_for_memory_without_reason(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker("worker", "--memory-limit", "290MiB", thread_count=2)
        job_id = cluster.submit_job(write_model(directory / "model.lp"))
        log_path = cluster.get_log_path("worker")
        wait_until(lambda: "the tree waits" in log_path.read_text(), 300, "the wait of the tree")

        def has_reason():
            reason = cluster.run_command("status", job_id)["waiting_reason"]
            return "MiB of free memory" in (reason or "")

        assert wait_until(has_reason, 30)
