"""An integer column has the bound 4.9999999 in a mixed model. `--control` uses 4.99999."""

from support.solves import check_witness, solve_model

MODEL = """Maximize
 profit: 20 large + 15 small + extra
Subject To
 capacity: large + small <= 5
Bounds
 large <= {upper}
 small <= 3
 extra <= 2.5
General
 large small
End
"""


def test_wrong_optimum_with_near_integer_bound(directory, is_control):
    model_path = directory / "fleet.lp"
    model_path.write_text(MODEL.format(upper="4.99999" if is_control else "4.9999999"))
    feasible_objective = check_witness(
        directory, model_path, {"large": 4, "small": 1, "extra": 2.5}
    )
    result = solve_model(directory, model_path)
    is_kept = result.get("status") == "optimal" and result["objective"] >= feasible_objective - 1e-6
    actual = (
        f"{result.get('status')} objective={result.get('objective')} bound={result.get('bound')}"
    )
    assert is_kept, f"expected optimal with at least {feasible_objective}; actual {actual}"
