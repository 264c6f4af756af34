"""At `optimal` the bound passes a feasible point. `--control` makes the objective small."""

from support.solves import check_witness, solve_model

MODEL = """Maximize
 value: {reward} served + 0.1 spare + 1.875 a + 2.266 b + 7.715 c + 6.52 d
Subject To
 demand: served + 0.3 spare <= 2.1
 link: spare - a - b <= 0
 capacity: 17 a + 17 b + 12 c + 15 d <= 30
General
 served
Binary
 a b c d
End
"""
WITNESS = {"served": 2, "spare": 0, "a": 0, "b": 0, "c": 1, "d": 1}


def test_bound_passes_feasible_point(directory, is_control):
    model_path = directory / "rewards.lp"
    model_path.write_text(MODEL.format(reward=2500 if is_control else 2500000000))
    feasible_objective = check_witness(directory, model_path, WITNESS)
    result = solve_model(directory, model_path)
    bound = result.get("bound")
    is_kept = bound is None or bound >= feasible_objective - 1e-5
    assert is_kept, (
        f"expected bound >= {feasible_objective}; actual {result.get('status')} bound={bound}"
    )
