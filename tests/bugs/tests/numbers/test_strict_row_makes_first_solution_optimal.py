"""A strict inequality on an integer column makes any first solution `optimal`. `--control` uses a margin of 1e-5."""

from support.solves import check_witness, solve_model, write_solution

MODEL = """Maximize
 profit: units + 13 a + 17 b + 21 c + 9 d + 30 e + 11 f + extra
Subject To
 below_budget: 2.5 units <= {budget}
 weight: 5 a + 7 b + 8 c + 4 d + 12 e + 6 f + 2 extra <= 23
 volume: 9 a + 3 b + 8 c + 7 d + 6 e + 2 f + extra <= 19
Bounds
 units <= 9
 extra <= 2.5
General
 units
Binary
 a b c d e f
End
"""
WITNESS = {"units": 4, "a": 0, "b": 1, "c": 0, "d": 1, "e": 1, "f": 0, "extra": 0}


def test_strict_row_makes_first_solution_optimal(directory, is_control):
    model_path = directory / "budget.lp"
    model_path.write_text(MODEL.format(budget="12.49999" if is_control else "12.499999"))
    feasible_objective = check_witness(directory, model_path, WITNESS)
    start_path = write_solution(directory / "start.sol", dict.fromkeys(WITNESS, 0))
    results = [
        solve_model(directory, model_path, *options) for options in ([], ["--start", start_path])
    ]
    is_kept = all(
        result.get("status") == "optimal" and result["objective"] >= feasible_objective - 1e-6
        for result in results
    )
    plain, started = (f"{result.get('status')} {result.get('objective')}" for result in results)
    assert is_kept, (
        f"expected optimal with at least {feasible_objective} twice; actual {plain}; with a start of zeros: {started}"
    )
