"""The bound of a fixed-charge network with 112 columns stays 1.1e-3 below the optimum."""

from pathlib import Path

from support.base import IS_CONTROL, describe_result
from support.exact_models import describe_status, solve_model


def test_k17_bound_stalls_below_optimum():
    path = Path(__file__).parent.joinpath(
        "data/k17_bound_stalls_below_optimum",
        "network_integer_rows.mps" if IS_CONTROL else "network.mps",
    )
    status = solve_model(path, time_limit=30)
    actual = f"{describe_status(status)}, {status.get('node_count')} nodes in {status.get('elapsed_seconds', 0):.2f} s"
    assert not (status.get("status") != "optimal" or abs(status["objective"] - 1085) > 1e-3), (
        describe_result("optimal at 1085 within 30 s", actual)
    )
