"""Solve a model of 24,000 rows whose LP bound is 0 and whose optimum is 40 times the cost of a violation.

--control solves the same model with the cost 1 instead of 1,000.
"""

from support.cpu_time import solve_within_cpu_limit
from support.models import build_triangle_rows, write_lp

NODE_COUNT, EDGE_COUNT, TRIANGLE_COUNT = 3000, 12000, 40
#: 50 s on each of three threads.
CPU_SECONDS = 150


def test_large_model_bound_capped(directory, is_control):
    cost = 1 if is_control else 1000
    rows, columns, slacks = build_triangle_rows(NODE_COUNT, EDGE_COUNT, TRIANGLE_COUNT)
    write_lp(
        directory / "model.lp", [f"{cost} {name}" for name in slacks], rows, [*columns, *slacks]
    )
    status, _ = solve_within_cpu_limit(
        directory, CPU_SECONDS, directory / "model.lp", "--threads", 3
    )
    is_solved = status["status"] == "optimal" and status["objective"] == cost * TRIANGLE_COUNT
    assert is_solved, (
        f"expected optimal {cost * TRIANGLE_COUNT}; actual {status['status']}, objective={status['objective']}, "
        f"bound={status['bound']}, node_count={status['node_count']}, after {status['elapsed_seconds']:.1f} s"
    )
