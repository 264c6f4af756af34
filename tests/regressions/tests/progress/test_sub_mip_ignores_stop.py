"""A worker thread keeps computing in a sub-MIP long after its job has ended."""

import contextlib
import random
from pathlib import Path

from support.base import IS_CONTROL, require, wait_until
from support.cluster import Cluster
from support.cpu_time import wait_within_cpu_limit
from support.exact_models import Model, describe_status

ROW_COUNT, GRACE_CPU_SECONDS = 6000, 20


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


def has_solver_thread(process):
    for path in Path(f"/proc/{process.pid}/task").glob("*/comm"):
        with contextlib.suppress(OSError):
            if path.read_text().startswith(("search-", "re-solve")):
                return True
    return False


def test_sub_mip_ignores_stop(directory):
    model, plan = build_model()
    (directory / "start.sol").write_text(
        "".join(f"{name} {value}\n" for name, value in plan.items())
    )
    path = model.write_lp(directory / "model.lp")
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        worker = cluster.start_new_worker(thread_count=1)
        cluster.run_command("submit", path, "--start", directory / "start.sol")
        wait_until(lambda: has_solver_thread(worker), 300, "the search")
        elapsed_seconds = cluster.run_command("status", 1)["elapsed_seconds"]
        if "error" in cluster.run_command("update", 1, "--time-limit", elapsed_seconds + 4):
            cluster.run_command("cancel", 1)
        status = cluster.run_command("wait", 1)
        require("error" not in status, describe_status(status))
        assert wait_within_cpu_limit(
            lambda: not has_solver_thread(worker), [worker], GRACE_CPU_SECONDS
        ), f"expected an idle worker after the status {status['status']}"
