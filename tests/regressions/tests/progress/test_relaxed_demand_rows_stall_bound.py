"""With only its demand rows relaxed, a feasible lot-sizing model needs over 20,000 nodes.

--control omits `--relax-rows`, and needs 15 nodes.
"""

from pathlib import Path

from support.solves import solve_model

MAX_NODE_COUNT = 20_000
MODEL_PATH = Path(__file__).parent / "data/relaxed_demand_rows_stall_bound/model.lp"


def test_relaxed_demand_rows_stall_bound(directory, is_control):
    options = [] if is_control else ["--relax-rows", "d*"]
    result = solve_model(directory, MODEL_PATH, "--time-limit", 20, *options)
    assert result["node_count"] < MAX_NODE_COUNT, (result["status"], result["bound"])
    assert result["status"] == "optimal"
