"""A start with violations of 9e-10 is accepted as given if its re-solve times out, and stays below the exact optimum."""

import random
import time

from support.base import IS_CONTROL, describe_result, require
from support.cluster import Cluster
from support.exact_models import Model, describe_status, get_optimality_tolerance, write_solution

ROW_COUNT = 200 if IS_CONTROL else 4000


def build_model():
    """Returns a covering LP with shortage penalties, and an optimal point that LP duality certifies."""
    generator, model, point = random.Random(1), Model(), {}
    duals = [generator.randint(1, 9) for _ in range(ROW_COUNT)]
    rows = [{f"shortage_{row}": 1} for row in range(ROW_COUNT)]
    for column in range(3 * ROW_COUNT):
        name = f"amount_{column}"
        entries = {
            row: generator.randint(1, 9)
            for row in [column % ROW_COUNT, *generator.sample(range(ROW_COUNT), 5)]
        }
        point[name] = generator.randint(1, 9) if column < ROW_COUNT else 0
        reduced_cost = 0 if point[name] else generator.randint(1, 9)
        model.add_column(
            name, reduced_cost + sum(duals[row] * value for row, value in entries.items())
        )
        for row, value in entries.items():
            rows[row][name] = value
    dual_objective = 0
    for row, terms in enumerate(rows):
        model.add_column(f"shortage_{row}", 1_000_000)
        side = sum(value * point.get(name, 0) for name, value in terms.items())
        model.add_row(f"demand_{row}", terms, ">=", side)
        dual_objective += duals[row] * side
    model.add_binary("spare", 1)
    require(model.compute_violation(point) == 0, "the reference point is infeasible")
    require(model.compute_objective(point) == dual_objective, "the reference point is not optimal")
    return model, point


def test_start_keeps_tolerance_gain(directory):
    model, point = build_model()
    optimum = int(model.compute_objective(point))
    start = point | {f"shortage_{row}": "-9e-10" for row in range(ROW_COUNT)}
    start_path = write_solution(directory / "start.sol", start)
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        started_at = time.monotonic()
        status = cluster.run_command(
            "submit", model.write_lp(directory / "model.lp"), "--start", start_path
        )
        seconds = time.monotonic() - started_at
    require("error" not in status, describe_status(status))
    objective = status["objective"]
    is_broken = objective is not None and objective < optimum - 2 * get_optimality_tolerance(
        optimum
    )
    actual = f"objective {objective}, start {status['start']['outcome']} ({status['start']['message']}), submit took {seconds:.1f} s"
    assert not (is_broken), describe_result(
        f"no objective below the exact optimum {optimum}", actual
    )
