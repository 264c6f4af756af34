"""A worker thread keeps computing in a sub-MIP long after its job has ended."""

import os
import random
import time
from pathlib import Path

from support.base import IS_CONTROL, describe_result, require
from support.exact_models import Model, describe_status
from support.process_cluster import Cluster

ROW_COUNT, GRACE_SECONDS, SAMPLE_SECONDS = 6000, 60, 3


def build_model():
    """Returns a model and the integer values of a feasible plan."""
    generator, model = random.Random(1), Model()
    # Presolve removes these accounting rows, but the simplex method needs minutes for them.
    rows = [{} for _ in range(ROW_COUNT)]
    for column in range(2 * ROW_COUNT):
        model.add_column(f"amount_{column}")
        for row in [column % ROW_COUNT, *generator.sample(range(ROW_COUNT), 5)]:
            rows[row][f"amount_{column}"] = generator.randint(1, 9)
    for row, terms in enumerate(rows):
        model.add_row(f"account_{row}", terms, ">=", generator.randint(80, 120))
    # Only the start gives a solution of these equalities.
    plan = {f"select_{index}": generator.randint(0, 1) for index in range(80)}
    for name in plan:
        model.add_binary(name, 1)
    for row in range(10):
        terms = {name: generator.randint(1, 99) for name in plan}
        model.add_row(f"quota_{row}", terms, "=", sum(terms[name] * plan[name] for name in plan))
    # With 2/3 rounded up, every solution violates a row by 3e-8 or more, and is therefore solved again.
    model.add_column("share", 1, 0, 1)
    model.add_row("share_minimum", {"share": 1}, ">=", "0.66" if IS_CONTROL else "0.6666667")
    model.add_row("share_maximum", {"share": 3}, "<=", 2)
    return model, plan


def read_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_k16_sub_mip_ignores_stop(directory):
    model, plan = build_model()
    (directory / "start.sol").write_text(
        "".join(f"{name} {value}\n" for name, value in plan.items())
    )
    path = model.write_lp(directory / "model.lp")
    with Cluster(directory) as cluster:
        cluster.bootstrap_replicas()
        worker = cluster.start_worker("--threads", 1)
        status = cluster.run_client(
            "solve", path, "--start", directory / "start.sol", "--time-limit", 4
        )
        require("error" not in status, describe_status(status))
        ended_at, core_count = time.monotonic(), 1
        while core_count > 0.1 and time.monotonic() < ended_at + GRACE_SECONDS:
            cpu_seconds = read_cpu_seconds(worker)
            time.sleep(SAMPLE_SECONDS)
            core_count = (read_cpu_seconds(worker) - cpu_seconds) / SAMPLE_SECONDS
        actual = f"{core_count:.2f} cores in use {time.monotonic() - ended_at:.0f} s after the status {status['status']}"
    assert not (core_count > 0.1), describe_result("an idle worker", actual)
