"""Solve a model of 24,000 rows whose LP bound is 0 and whose optimum is 40 times the cost of a violation.

--control solves the same model with the cost 1 instead of 1,000.
"""

from support.models import build_triangle_rows, write_lp
from support.up_cluster import run_json

NODE_COUNT, EDGE_COUNT, TRIANGLE_COUNT = 3000, 12000, 40
TIME_LIMIT_SECONDS = 400


def test_large_model_bound_capped(directory, is_control):
    cost = 1 if is_control else 1000
    rows, columns, slacks = build_triangle_rows(NODE_COUNT, EDGE_COUNT, TRIANGLE_COUNT)
    write_lp(
        directory / "model.lp", [f"{cost} {name}" for name in slacks], rows, [*columns, *slacks]
    )
    status = run_json(
        [
            "solve",
            directory / "model.lp",
            "--threads",
            3,
            "--data-dir",
            directory / "data",
            "--time-limit",
            TIME_LIMIT_SECONDS,
        ],
        TIME_LIMIT_SECONDS + 60,
    )
    is_solved = status["status"] == "optimal" and status["objective"] == cost * TRIANGLE_COUNT
    assert is_solved, (
        f"expected optimal {cost * TRIANGLE_COUNT}; actual {status['status']}, objective={status['objective']}, "
        f"bound={status['bound']}, node_count={status['node_count']}, after {status['elapsed_seconds']:.1f} s"
    )
