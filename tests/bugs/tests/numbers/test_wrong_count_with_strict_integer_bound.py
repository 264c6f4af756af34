"""An integer column has the bound 4.999999. `--control` uses 4.99999."""

from support.solves import check_witness, run_shunter, solve_model, write_solution

MODEL = """Maximize
 profit: 2 large + small
Subject To
 capacity: large + small <= 5
Bounds
 large <= {upper}
 small <= 3
General
 large small
End
"""


def test_wrong_count_with_strict_integer_bound(directory, is_control):
    model_path = directory / "fleet.lp"
    model_path.write_text(MODEL.format(upper="4.99999" if is_control else "4.999999"))
    check_witness(directory, model_path, {"large": 4, "small": 1})
    edge_path = write_solution(directory / "edge.sol", {"large": 5, "small": 0})
    is_edge_feasible = run_shunter(directory, "check", model_path, edge_path).get("feasible")
    expected = (10, 18) if is_edge_feasible else (9, 17)
    solved, counted = (
        solve_model(directory, model_path),
        solve_model(directory, model_path, "--count"),
    )
    actual = (solved.get("objective"), counted.get("solution_count"))
    statuses = (solved.get("status"), counted.get("status"))
    is_kept = actual == expected and statuses == ("optimal", "counted")
    assert is_kept, f"expected (objective, count) = {expected}; actual {actual} with {statuses}"
