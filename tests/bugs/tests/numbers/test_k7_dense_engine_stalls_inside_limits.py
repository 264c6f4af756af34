"""The dense engine enumerates integer columns whose bound is exactly at its magnitude limit."""

from support.base import IS_CONTROL, describe_result
from support.exact_models import Model, describe_status, solve_model


def test_k7_dense_engine_stalls_inside_limits(directory):
    model = Model()
    for index in range(2):
        model.add_column(f"wagons_{index}", 0, 0, 10001 if IS_CONTROL else 10000, True)
        model.add_column(f"kilograms_{index}", 0, 0, 10**9)
        model.add_row(f"load_{index}", {f"wagons_{index}": 60000, f"kilograms_{index}": -1}, "=", 0)
    # The optimum takes all of `credit`: 42 * (2656.5 - 150) / 4 - 135 = 26183.25.
    model.add_column("purchase", 42, 0, 10**6)
    model.add_column("credit", -45, 0, 3)
    model.add_row("demand", {"purchase": 4, "credit": 50}, ">=", "2656.5")
    status = solve_model(model.write_lp(directory / "model.lp"), time_limit=30)
    actual = f"{describe_status(status)}, {status.get('node_count')} nodes in {status.get('elapsed_seconds', 0):.2f} s"
    assert status.get("status") == "optimal", describe_result(
        "optimal at 26183.25 within 30 s", actual
    )
