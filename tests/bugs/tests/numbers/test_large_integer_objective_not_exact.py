"""An integral objective of 1.2e15 is not solved exactly. `--control` makes it 4e12."""

from support.solves import check_witness, solve_model

MODEL = """Maximize
 value: 10000000000 served + 7994 a + 3524 b + 3060 c + 5963 d
Subject To
 demand: served <= {demand}
 capacity: 11 a + 15 b + 12 c + 20 d <= 29
General
 served
Binary
 a b c d
End
"""


def test_large_integer_objective_not_exact(directory, is_control):
    demand = 400 if is_control else 120000
    model_path = directory / "priorities.lp"
    model_path.write_text(MODEL.format(demand=demand))
    optimum = check_witness(
        directory, model_path, {"served": demand, "a": 1, "b": 1, "c": 0, "d": 0}
    )
    result = solve_model(directory, model_path)
    is_kept = result.get("status") != "optimal" or result["objective"] == optimum
    assert is_kept, (
        f"expected {optimum:.0f}; actual {result.get('status')} objective={result.get('objective')}"
    )
