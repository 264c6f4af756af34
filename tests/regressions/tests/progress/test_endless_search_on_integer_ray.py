"""A model with one row and two unbounded integers never closes its gap."""

from support.base import IS_CONTROL, describe_result
from support.exact_models import Model, describe_status, solve_model


def test_endless_search_on_integer_ray(directory):
    first_size, second_size = (997, 991) if IS_CONTROL else (24989, 25013)
    model = Model()
    model.add_column("inbound_count", 0, 0, None, True)
    model.add_column("outbound_count", 0, 0, None, True)
    model.add_column("shortage", 1)
    model.add_column("surplus", 1)
    # The integer terms sum to an integer, so the deviation from 0.5 is at least 0.5. The origin attains that.
    terms = {
        "inbound_count": first_size,
        "outbound_count": -second_size,
        "shortage": 1,
        "surplus": -1,
    }
    model.add_row("balance", terms, "=", "0.5")
    status = solve_model(model.write_lp(directory / "model.lp"), time_limit=20)
    actual = f"{describe_status(status)}, {status.get('node_count')} nodes in {status.get('elapsed_seconds', 0):.2f} s"
    assert status.get("status") != "time_limit", describe_result(
        "optimal at 0.5 within 20 s", actual
    )
